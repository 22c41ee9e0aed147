# Four dead servers stall a small fleet with long films

Open. KNOWN_ISSUES.md lists it as `small_items`. P4 covers one paused server of each set, and the videos stay readable.

**Found by** the fault benchmarks; see [outage-relief](../outage-relief.md).

**Symptom** With 16 two-hour films on 24 unequal servers, viewers stall for 19% of the time after four servers die (simulated).

**Cause** A video that has lost 4 servers needs each of its other 8 for every segment. In the test, 219 viewers then need one server that can serve 119.

**Fix** None after the failure can help in time. That server has the only source of its fragments, so copies and repairs need the same reads, and the viewers are too far apart to share them.
Only a reserve for four failures would, which here is at least 46% of these viewers.

**Test** `TestSmallFleetWithLongFilmsSurvivesFourDeadServers`, an expected failure.

**Cost** None.

**What failed** Reserves up to 0.35 change nothing in the test, whose initial viewers do not pass admission.

**The conflict in numbers.** Simulated stall ratios on seeds 1 to 3. Only a load of under half of the present one prevents the stalls, and equal servers have none.

| Load | Stall ratio |
| --- | --- |
| 0.65, as in the test | 18.5, 4.2, 10.5% |
| 0.5 | 10.8, 0, 0% |
| 0.4 | 4.4, 0, 0% |
| 0.3 | 0, 0, 0 |
| 0.65, on equal servers | 0, 0, 0 |

**Attempts before the failure.** Uploads favor fast servers, so most videos lose all four. Two changes were prototyped in the simulator, on seeds 1 to 3.

| Variant | Stall ratio | Efficiency without a fault, at a load of 0.9 |
| --- | --- | --- |
| Upload weights in proportion to speed, as now | 18.5, 4.1, 10.5% | 0.88, 0.90, 0.88 |
| To its square root | 8.9, 1.1, 0% | 0.88, 0.88, 0.88 |
| Equal weights | 14.6, 3.8, 0% | 0.80, 0.78, 0.85 |
| 9 extra copies of whole fragments exist from the start | 0, 0, 0 | 0.90, 0.91, 0.89 |

No weighting ends the stalls. The copies do: each duplicates the most watched fragment of the server that would be busiest if every video needed all its servers.
They were placed by the simulator, and the planner does not make them, for two reasons:

- They take 4.7% of the stored bytes, which is the whole budget of the copies for crowds.
- A copy of a two-hour film takes 1,800 reads of a server that has 25 a second. The test kills the servers 35 s after the first viewer, so no planner could have finished one.

Standing copies for popular videos would therefore narrow this bug to a cluster's first minutes, at that price. On hard disks, read replicas are such copies; this fleet has none.
