# A warm standby

A new leader had no demand and no placements. It published no admission budgets until it had loaded the placement of every active video,
which took 22 s on 1,800 servers, and 7% of the starts were refused ([library-on-machines](library-on-machines.md)).

## Options

| Option | Verdict |
| --- | --- |
| The standby polls all nodes itself | Not built. A gateway's report is a difference since the last poll, so a second poller needs a second set of counters on every gateway, and it doubles the calls. |
| The leader sends its planner's state | Not built. The state is far larger than a step's input, and every new field would need an encoding. |
| The leader sends each step's input, and the standby repeats the step | Chosen. The planner is a function of its inputs, so it needed no change. The standby loads the placements itself. |

A standby also probes the leader, so that it need not wait for the whole lease of one that has stopped.

## Figures

`BenchmarkControlPlane` with simulated nodes: 1,800 nodes and 70 gateways, on 12 idle cores, alternating. The leader is paused.

| | `6c644661` | `f97b5e65` |
| --- | --- | --- |
| Longest time without a plan at the failover, s | 13.4, 11.4, 12.4 | 6.5, 6.4, 6.6 |
| The same without a fault, s | 1.16, 1.14, 1.21 | 1.39, 1.29, 1.40 |
| The leader's cores | 2.25, 2.17, 2.22 | 2.77, 2.75, 2.82 |
| Its peak memory, MB | 1,803, 1,840, 1,744 | 3,302, 2,888, 3,171 |
| Repair of one node, s | 7.3, 7.6, 7.2 | 8.2, 9.9, 8.2 |

The second column has other changes too, and shared its machine with a further run on other cores. After a kill instead of a pause, the gap was 2.4 s (one run).

**It does not carry three times the size.** With 5,400 nodes, 300 gateways and 860,000 active videos, the gap after a kill was 27 and 37 s, at 4.1 to 4.6 cores and 7.6 to 7.9 GB.
Those two runs had not reached a steady state: a gateway had no plan when the measurement began. A step may also exceed the limit of 64 MB on its message at that size.
