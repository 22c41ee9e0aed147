# Four dead servers stall a small fleet with long films

Open. The README lists it as `small_items`. P4 covers one paused server of each set, and the videos stay readable.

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
