# Planning for a very large audience

**Problem.** A step of the planner takes over a microsecond for each video that it tracks. At a million viewers it took 3 s, and the leader 7 GB.

**Decision** (`14236b64`). Beyond 300,000 active videos, the planner tracks every popular video and a weighted sample of the others. Smaller audiences are planned as before.

No other option was recorded. [warm-standby](warm-standby.md) has the measurements from before it.

## Figures

`test/scale/controlplane` runs real members and controllers with simulated storage nodes and gateways. The number of runs behind these ranges was not recorded.

| 5,400 servers, 2.5 million records | Target | Measured |
| --- | --- | --- |
| Oldest budgets without a fault | Under 2 s | 1.8 to 2.1 s |
| Budgets are back after a kill of the leader | 3 s | 2.7 to 3.5 s |
| The same after a pause | 3 s | 3.1 to 4.4 s |
| The leader's cores | 8 | 7.4 to 8.2 |

One leader is thus at its limit at this size, and misses each target in some runs.

## 1,800 servers with 12 disks each

**The targets are not demonstrated.** Every run shared 16 cores with other tests, and had hundreds of runnable threads beside it.

Two runs never left the start phase, with 2.5 million and 500,000 records. That phase ends with a scan since which no storage node has left or returned.
Without enough CPU time, the simulated nodes keep missing polls. Later runs at `6c0c4196`, one for each row, with `GOMAXPROCS=6`:

| Servers × disks | Records | Start phase | Leader's cores | Its threads' time in the run queue, per CPU time | Nodes going down or up |
| --- | --- | --- | --- | --- | --- |
| 1,800 × 12 | 500,000 | Stopped after 191 s | 0.6 | 8.8 | 677, until the end |
| 1,800 × 12 | 500,000 | 182 s | 0.8 | 6.1 | 140, in the first 35 s |
| 204 × 12 | 50,000 | 10 s | 0.3 | | 0 |
| 204 × 12, later | 50,000 | 39 s | 0.2 | | |
| 204 × 1, at the same time | 50,000 | 49 s | 0.15 | | |

So the phase does end at the full size, and one disk for each server does no better under the same load. No fault of the controller showed.
Twelve disks triple the bytes of a poll, to 5.6 kB. In the steady phase of the second run, the leader had 1.8 GB and made only 19 of 100 gateway polls a second, and budgets became 17.6 s old.
At 204 servers, they became 17 s old or more with either number of disks. These ages measure the machine, so repeat this on idle cores:

```sh
go run ./test/scale/controlplane --executable ./vodstore --disks 12 --videos 2500000 --phases start,steady,kill-leader,pause-leader
```

A phase now fails after `--phase-timeout`, with the number of nodes that are up.

## Not measured

- **120 million records.** One member needs about 60 GB of memory and 36 GB of disk for them. They can now be [spread over members](catalog-growth.md), but no run has done that.
