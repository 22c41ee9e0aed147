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

## What remains

- **The first poll still needs cold handshakes.** It delayed 4 to 6% of the outage's segments on 9 cores. On 6 busy cores it came when the load began, and segments failed in both runs.
  The old binary had opened those connections during its start, and they had not been idle for the minute that closes them. That is the likely cause of the difference, and was not isolated.
- A busy gateway has videos in nearly every range, so its calls still grow with gateways × nodes: by calculation 90,000 a second at 1,800 nodes and 100 gateways.
- A video that nobody has requested on a gateway for a minute waits for its range's first poll, for at most 1 s, and then gets 503.

## Not built

| Option | Why not yet |
| --- | --- |
| Asking on the read connections | It removes the handshakes, and is the next step. It changes the fragment protocol, and needs this path for nodes of v0.7.0. |
| Gateways share their answers | It is the only option that removes the product, but a partition between gateways needs its own argument. |
| Calling only 36 to 40 nodes of a range | Ranges overlap, so a busy gateway saves under a third, and each dead node costs a timeout. |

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
