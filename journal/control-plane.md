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

## Not measured

- **1,800 servers with 12 disks each.** Two runs with `--disks 12` shared 16 cores at a load average of 100 to 350. With 2.5 million records the first phase had not ended after 6.5 minutes, and with 500,000 not after 1.5 minutes.
  In the second, the leader's polls timed out, and the member took a second for one key. They do not tell the machine from a fault of the controller, so repeat them on idle cores.
- **120 million records.** One member needs about 60 GB of memory and 36 GB of disk for them. They can now be [spread over members](catalog-growth.md), but no run has done that.
