# A drain starved beside a fill

**Partly open.**

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** A drain finished 1 copy in 90 s while replicas were built. Before the faster builds it finished 15, and 52 without replicas.

**Cause.** Only queued repairs preempted a fill, and the repair limiter counts the fill's disk time as its own.

**Fix.** Running repairs and drains preempt a fill (`45ef86c8`). The drain then finished 33 and 15 copies. The limiter is unchanged.

**Test.** `test/repro/drain_starves_during_fill.py` expects 30, so it can still fail.

**Cost.** See [single_repairs_discard_fill](single_repairs_discard_fill.md).
