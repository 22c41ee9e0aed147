# A completed rebuild is final

## Problem

A write that gets 503 can leave its markers on 4 nodes. A rebuild that does not read those undoes the write, clients build on that state, and a later rebuild reads the markers and applies it.
[late-markers.md](late-markers.md) made the merge tolerate this case by case, and nine model seeds still failed. The mirror case existed too: one rebuild applies such a write, and the next misses it.

## The rule

1. A storage node stores each marker with the incarnation of its writer.
2. **Write-back.** A rebuild copies every marker that fewer than 5 fully read nodes have to the video's witnesses and homes. It also writes the markers of versions that only the catalog has.
3. **Discard.** It then records in the roster, on at least 5 nodes, that the earlier markers of the nodes that it has not read are discarded. Only then does the catalog open.

What a rebuild has seen is thus on 5 nodes, and what it has not seen is on none that count, so every later rebuild has the same evidence. This is the read of a quorum register, which writes back before it returns.
A rebuild that is interrupted between 2 and 3 has lost nothing, whether or not its successor learns of the discard.

| Detail | Reason |
| --- | --- |
| A discard names partitions | Nodes fail and return during a pass, so more than 4 may be unread in some partition. |
| IDs above every roster are discarded too | New nodes that no roster lists count toward no quorum, but store the markers of the failed write. |
| Nothing is discarded if more than 4 nodes are unread or emptied | After `declare-lost` those logs may hold acknowledged writes. |
| A discarded marker still locates its copy, and the next rebuild replaces it, like one that a home has missed | Only the markers beside a copy never expire. |
| Markers of v0.6.0 are never discarded | They have no incarnation. So no format level is needed, and a node that was down during the upgrade loses nothing. A write that failed under v0.6.0 can still return. |
| A rebuild restarts if a node knows a higher incarnation | The incarnation comes from the operator's clock. If that is behind, new markers would pass for discarded ones. |

## The alternative

The first proposal counted a late node as unread until the controller had rewritten its log from the catalog. That needs a procedure that deletes lines, and each node that stays away uses one of the 4 allowances of every later rebuild.
It also leaves the mirror case. Write-back removes the objection for which late-markers.md rejected discarding, the erosion of acknowledged writes.

## Wrong guesses

- Restarting the rebuild seemed to cover a slow clock. A hiding that is acknowledged before the restart has the low incarnation, so nodes raise that to the last one in their roster.
- The rebuild's roster first marked every disk without one as new. In a cluster that had never had a roster, the next rebuild then tolerated no unread node.

## Cost

Six bytes for each marker, and about 25 bytes of roster for each rebuild and each unread node. The controller unpacks each marker twice; the rebuild was not timed again.
A node with discarded markers reads its logs twice in a rebuild. A rebuild now needs 5 nodes that can write.
