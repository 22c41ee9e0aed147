# bench_setup_ends_at_failover

**Found by** the set-up of [the peak on 1,800 servers](../peak-on-machines.md#1800-servers-without-flash-passed-with-33-refusals).

**Symptom.** After a controller's failover, `vodstore bench setup` stopped waiting with a quarter of the replicas' bytes built. Before that, it had failed because no replica was built for 3 minutes, although the controller was working.

**Cause.** By reading: a new leader reports pending tasks and a budget of 0 until its first ranking, and `waitForReplicas` takes any size for 97% of that. It also counts only new bytes as progress, and not a falling number of tasks.

**Fix.** A budget of 0 is not filled, and a new minimum of the pending tasks counts as progress.

**Test.** `TestSetUpWaitsForReplicasWhileTheControllerWorks`. The set-up was not repeated at that size.

**Cost.** None.
