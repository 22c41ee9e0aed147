# Planning for a very large audience

**Problem.** A step of the planner takes over a microsecond for each video that it tracks. At a million viewers it took 3 s, and the leader 7 GB.

**Decision** (`14236b64`). Beyond 300,000 active videos, the planner tracks every popular video and a weighted sample of the others. Smaller audiences are planned as before.

No other option was recorded. [warm-standby](warm-standby.md) has the measurements from before it.

## Figures

`test/scale/controlplane` runs one real member and two controllers with simulated storage nodes and gateways. Each column is one run of `cfc1e28a` on 32 idle AMD EPYC cores, with 2.5 million records and phases of 15 s.

```sh
go run ./test/scale/controlplane --executable ./vodstore --videos 2500000 --phase 15s --phases start,steady,kill-leader,pause-leader --disks 12 --shards 4
go run ./test/scale/controlplane --executable ./vodstore --videos 2500000 --phase 15s --phases start,steady,kill-leader --storage-nodes 5400 --gateways 300 --viewers 1000000
```

| | Target | 1,800 servers × 12 disks, 350,000 viewers | 5,400 servers, a million viewers |
| --- | --- | --- | --- |
| Oldest budgets without a fault | Under 2 s | 1.46 s | **2.04 s** |
| New budgets after a kill of the leader | 3 s | 1.53 s | 2.69 s |
| The same after a pause | 3 s | 1.16 s | Not run |
| Oldest budgets during the kill; the pause | | 2.23 s; 1.93 s | 3.56 s |
| The leader's cores: steady; at most | 8 | 2.5; 6.2 | 5.5; 6.5 |
| Its memory | 64 GB | 2.0 GB | 3.2 GB |
| The member's cores: steady; at most | 8 | 2.3; 5.5 | 4.1; 7.1 |
| Lookup p99 without a fault | | 7 ms | 34 ms |

Earlier runs at 5,400 servers gave 1.8 to 2.1 s, and 7.4 to 8.2 cores. Their "failover" of 2.7 to 3.5 s after a kill, and 3.1 to 4.4 s after a pause, was the age of the budgets, which includes up to 2 s from before the failure.
The benchmark now reports both. That is a change of the measure, and no gain.

A standby began to connect to the nodes only 20 s after its start. It now begins at once (`ed11c3dc`); the gain was not measured.

## 120 million records

One run of `c1f09b1e` on the same machine, with 5,400 servers, a million viewers and 48 shards on one member. The member had `GOMEMLIMIT=56GiB`, and the simulation 18 GiB. The processes used 20 to 30 of the 32 cores.

| | Target | Measured |
| --- | --- | --- |
| Loading the records | | 412 s |
| A new leader's scan of the catalog | | **Incomplete** after 170 s, and again after 140 s. All other figures are from during a scan. |
| Oldest budgets without a fault | Under 2 s | **2.86 s** |
| New budgets after a kill of the leader | 3 s | 1.33 s; the oldest were 4.56 s old |
| The leader | 8 cores, 64 GB | 4.7 to **8.1 cores**, 4.3 GB |
| The member | 8 cores, 64 GB | **8.3 to 18.5 cores**, 58 GB |
| Lookup p99 | | 281 ms in the quietest phase; 3.4 and 4.9 s around the elections, where 10 of 1.5 million failed |

The leader's memory hardly depends on the library: 3.2 GB at 2.5 million records. The member is the first limit. It ran at its memory limit, so an unknown part of its CPU time is garbage collection.
This size needs its shards [spread over members](catalog-growth.md), which no run has done.

## Partitioning

**Not built.** One leader has room at the brief's size, and is at its limit at three times that. The demand is sampled and the library costs it little memory, so what grows further is the polls: 5,400 a second of storage nodes, and 150 MB/s to and from the gateways.
Sharded controllers would split those, but each plan needs every server's load, because any video can use any server. Cells would split everything, at the cost of one namespace and one pool of disks. Neither was measured.

## Runs that gave no figure

- **Shared cores.** With hundreds of runnable threads beside them, the simulated nodes miss polls, and each one that returns restarts the scan. Budgets were 17 to 100 s old, also at 204 servers with one disk.
- **120 million records without memory limits.** One member loaded them in 395 s, in 48 shards. About 50 s into the start phase, the member, both controllers and the simulation had used all but 16 of the machine's 128 GB, and the benchmark stopped itself.
