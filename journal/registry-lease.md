# Removed nodes and gateways without metadata

## Problem

A gateway without metadata accepts 36 answers from a range of 52 nodes. If it is cut off together with nodes that are then drained and removed, a delete no longer needs any of those, and the two quorums are disjoint.
Streams must still survive long outages of metadata.

## Options

None was run except the last.

| Option | Why not |
| --- | --- |
| A registry epoch in the nodes' answers | The nodes on the gateway's side do not learn of it either. |
| Reconfiguration by quorum: a removal first reaches a write quorum of each old range | It needs no clock, but never completes once 28 nodes of a range are dead, and that is when removal is needed. |
| A lease of minutes | It ends streams during a rebuild. |
| Every removed node stays in the ranges for the lease | Replacing 40 healthy nodes would refuse deletes for that time. |
| **A lease of 24 hours, and only nodes that may not know of their drain stay** | Chosen. |

A node that knows of its drain tells the gateway, which does not count it. The controller now notifies the node before it commits the mode, and records a failure in `MayMissDrain`.
Polls had told the node about a second after the commit, and a script can stop it sooner.

The lease equals the default lifetime of a stream, so no such stream reaches its end.

## Cost

If over 27 nodes of one range die and are removed, its deletes get 503 for 25 hours longer than before. They take effect on every gateway with metadata.
Ring positions are hashes, so that needs about half of the fleet, at which 81% of the videos have lost over 4 fragments. By the binomial distribution, the loss of one of three zones affects about 0.2% of the ranges.

## Nodes that are declared lost while they run

The quorum of all but 4 nodes at first had no lease. If those nodes were declared lost behind a partition, their gateway continued the streams of a deleted video for good.
Its side cannot tell that from an outage, and no message crosses, so only a lease or an operator's assertion can end it.

| Option | Why not |
| --- | --- |
| A stricter assertion in `declare-lost` | The bug is that the assertion can be false. |
| Wait only for the gateways that have not registered again | The list of gateways is lost with the catalog, and a survivor's roster may be outdated. |
| A lease of 15 minutes | It shortens the wait, but ends all playback in a longer outage or rebuild, which is the more likely event. |
| **The lease covers both quorums, and a takedown is not confirmed within it if at most 4 nodes have survived** | Chosen. With 5 survivors, every quorum includes one. |

The takedown is committed and applied by every other gateway; only its answer is 503. With so few survivors no earlier video is readable, and the wait ends when the nodes return.
Uploads do not wait, since the library must be stored again. `TestRemovalAndEvidenceExcludeEachOtherAfterRunningNodesAreDeclaredLost` fails without either half.

## Later

The figure of 0.2% did not hold for the code, which lengthened a range by its leased nodes. [removed_zone_blocks_writes](bugs/removed_zone_blocks_writes.md) has the present rule.
