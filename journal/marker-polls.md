# Polling storage nodes without a storm

## Problem

Once any shard's poll was 2.5 s late, every gateway called every storage node each second, also without a viewer. A call was canceled after 2 s, which closes its connection, so the next one needed a new handshake.
Under a shortage of CPU time those handshakes kept the catalog's polls late. With 450 nodes and 25 gateways on 6 cores, the cluster then stayed in that state.

## Changes

They were measured only together.

| Change | Effect |
| --- | --- |
| Only ranges with a video that was checked in the last minute, in a late shard | A starting or idle gateway calls no node. |
| One open call for each node, with the handshake's timeout of 5 s | A slow answer is not canceled and repeated. |
| A quorum's time is that of its oldest needed answer | Late answers count, from any round. The quorums are evaluated once a tick, instead of 1,024 for each answer. |
| Each node every 2 s, with the first calls spread over up to 1 s | Half the calls. An authorization still has 2.5 s for an answer. |

The protocol is unchanged, so it works with nodes of v0.7.0.

## Result

`TMPDIR=/dev/shm go run ./test/scale --executable BINARY --storage-nodes 450 --gateways 25 --phase 15s`, with 400 viewers.

### On 9 cores

The binaries alternated. Each run was stopped after its fourth phase with viewers, and the third of the new binary just after its start, for lack of time.

| | Before, three runs | After, two runs |
| --- | --- | --- |
| Ready after | 44, 43, 30 s | 34, 35 s; 37 s in the third |
| Descriptors of an idle gateway | 977, 983, 971 | 567, 566 |
| Memory of an idle gateway | 51, 54, 49 MB | 32, 32 MB |
| Failed starts when the load begins | 154, 0, 0 | 0, 0 |
| Failed segments, in any phase | 0, 0, 0 | 0, 0 |
| Segments over 2 s while metadata is paused | 0, 0, 0 | 40 of 1,124; 67 of 1,123 |
| Failed starts after metadata resumes | 18, 13, 5 | 5, 4 |

With this much CPU time neither collapses. The new poller delays segments at the start of the outage, and the old one does not.

### On 6 busy cores

**One comparable run each**, on cores that other tests also used (machine load 110 to 190), so only the large differences mean anything.

| | Before | After |
| --- | --- | --- |
| Ready after | 118 s | 91 s |
| Descriptors of an idle gateway | 981 | 582 |
| Segments served / failed: load begins | 990 / 0 | 138 / 55 |
| Metadata paused | 569 / 39 | 361 / 17 |
| Metadata resumed | 17 / 496 | 1,069 / 0 |
| 15 s later | 22 / 367 | 1,474 / 0 |
| Controllers restarted | 21 / 284 | 1,453 / 0 |
| 5% of the storage nodes restarted | Not reached | 1,010 / 20 |

Two earlier runs are not comparable. The old binary was stopped after 150 s without being ready. The new one, at a machine load of over 700, was ready after 156 s, failed 45 and 25 segments in the first two phases, and none in the next three.

## At 1,800 nodes

`TMPDIR=/dev/shm go run ./test/scale --executable BINARY --phase 15s` at `c8a83bd2`, once, on 26 cores: 1,800 storage nodes, 100 gateways, 16 shards and 400 viewers. All were ready after 68 s. v0.7.0 was not run.

| Mean of one process, idle | Cores | Anonymous MB | Descriptors | Writes/s |
| --- | --- | --- | --- | --- |
| Controller (the leader and a standby) | 0.35 | 200 | 1,620 | 365 |
| Gateway | 0.027 | 61 | 1,926 | 50 |
| Metadata member | 0.88 | 402 | 2,101 | 6,285 |
| Storage node | 0.0024 | 15 | 117 | 0 |

No segment failed in any phase, including restarts of both controllers and of 90 storage nodes. With all members paused for 15 s, 87 of 1,085 segments took over 2 s, and 63 starts failed.
With 4 viewers for each gateway, few ranges were polled, so this run does not show a busy gateway's calls. Each gateway still holds a connection to every node.

## On the read connections

The first poll still needed a handshake with each node, which delayed 4 to 8% of the outage's segments. `ListRemovals` is now a query on the read connection; only a node of v0.7.0 still gets a control call.
The same command with 450 nodes and 25 gateways, on 8 cores of their own. The new binary also has the [starts without a majority](starts-without-majority.md) and the [readiness probes](readiness.md).

| While all members are paused for 15 s | `8bb3390c` | Read connections |
| --- | --- | --- |
| Segments over 2 s | 216 of 1,033 | 0 of 1,265 |
| Descriptors of a gateway; before the pause | 931; 578 | 597; 581 |
| Cores of a gateway; of a storage node | 0.074; 0.0078 | 0.057; 0.0038 |
| Starts that succeeded; failed | 0; 37 after 10 s each | 27; 237 promptly, and retried |
| Starts in the next 15 s that failed; took over 2 s | 9; 79 | 36; 0 |

No member answers in this run, and a gateway has read few of the 200 videos, so most starts are cold and fail.

A busy gateway's calls still grow with gateways × nodes, during an outage only: one for each node every 2 s. That is 900 a second for a gateway at 1,800 nodes, beside about 7,000 fragment reads on the same connections, and 50 for a node.

| Not built | Why |
| --- | --- |
| One gateway polls, and the others copy its table of answers | It alone removes the product. But direct polls must remain for a gateway that is cut off from it, so it adds a second path to save a ninth of the messages in an outage. |
| Calling only 36 to 40 nodes of a range | Ranges overlap, so a busy gateway saves under a third, and each dead node costs a timeout. |
