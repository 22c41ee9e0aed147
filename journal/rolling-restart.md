# What a restart costs

**Problem.** `library-faults.yaml` passed at 102 viewers for each disk, 81% of the capacity. At 106 its rolling restart refused 55 of 2,151 starts. It restarts one of 24 storage nodes every 6 s,
which on 1,800 servers would be 75 at a time. All trials here are single runs of seed 1.

## The refusals were needed

I expected an error of the forecast, as in [earlier restarts](overload.md). At 113, on a machine whose scheduling lag p99 was 80 ms:

| | Refusals | Stalled viewers | Timeouts | Queued work on the mean disk |
| --- | --- | --- | --- | --- |
| With admission | 405 | 1 | 542 | 2 to 3 s, from 0.15 s |
| Without | 0 | 16, and 285 were draining | 7,692 | The longest queue doubled again |

The load really rose from 0.82 to over 0.96, and a played segment took 1.29 operations instead of 0.95. Calculated from the counters, as a share of all disk time:

| Cost of restarting a node every 6 s | Share | Avoidable |
| --- | --- | --- |
| Rereading the rest of its 580 windows | 11% | No |
| Its replicas' readers take 8 fragments while it is down; for audio that is 8 times the disk time | 5% | Yes |
| They also do so while it has 5 to 10 s of rereads queued, or are hedged | 8% | Perhaps |

## Options

| Option | Outcome |
| --- | --- |
| Save the windows at shutdown | Not built: writing and reading 1.7 GB takes as long as rereading them |
| Serve the held windows before exiting | Not built: that takes 40 s for each node |
| Raise the weight of an idle disk from 2 to 8 s, with the next row | A third fewer replicas were avoided, but a third more reads were hedged, and the restarted disk's queue reached 10 s. Not kept. |
| **A read with over 12 s of slack waits up to 4 s for a replica whose node has just closed its connection** | Chosen. With the previous row, at 118 without admission: 1.17 instead of 1.21 operations, and 2.0 instead of 2.4 s queued. It was not measured alone. |

A node that is gone for good costs those viewers 4 s of their buffers, once. A silent one is not waited for.

One wrong turn: `wait_for_replicas: false` shortens a trial on a reused cluster, but also drops the converted budget, so the controller deletes replicas. The pair at 118 had lost a tenth of its replica
hits, and a trial of short first windows on the restarted node was void.

## Result

With the wait, and with [open files](cold-opens.md) and longer windows from the same day, the whole scenario passes at 113 without a refusal or stall, and the mean disk has at most 1.3 s queued.
Those changes also raised the capacity to about 136. The scenario passes at 120 playing viewers too (118 offered), or 88% of that. At 122, which is 90%, the restart **still refuses 38 of 2,426 starts**, from its 17th node on, and stalls nobody.
That is to be expected, since the unavoidable cost alone exceeds the spare tenth. In the same trial, losing one of the 24 servers for 90 s refused and stalled nobody.

## All gateways at once

Killing the library's 12 gateways for 1 s at 113 viewers for each disk stalled 6 viewers, for 4.8 s in all. They had requested the late segment with **at most 3.6 s** buffered, so they had just started or seeked.
No request took over 9.4 s, and 8 starts were refused. The benchmark used to kill a fault's processes one after another, which on a busy machine took 12 s.

`crowd-gateway-restart.yaml` still refuses starts in its crowd's first 20 s, before its fault. The fleet is full after 1,100 s of viewing, and an audience that seeks every 10 minutes shows no seek by then
in 15% of the cases. Trusting it sooner would risk P4, so [that rule](overload.md#crowds) stays.
