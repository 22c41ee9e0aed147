# A drain starved beside a fill

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** A drain finished 1 copy in 90 s while replicas were built. Before the faster builds it finished 15, and 52 without replicas.

**Cause.** Only queued repairs preempted a fill, and the repair limiter counts the fill's disk time as its own.

**Fix, test and cost.** Drains [precede a fill in the disk queues](single_repairs_discard_fill.md), and hold it at its lowest concurrency. The drain finished 37 copies, where the script expects 30.

**What failed.** Preempting the fill (`45ef86c8`) gave 33, 15 and 22 copies. The fill's restarted tasks were soon older than each new copy of the drain.
