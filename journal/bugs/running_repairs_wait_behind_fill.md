# Running repairs waited behind a fill

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** Three small repairs took 91 s during a fill, and 10 s without one. Before the faster builds, five took 135 s.

**Cause.** Only queued repairs preempted a fill, and the disk queue serves older jobs first.

**Fix.** Repairs precede a fill in the disk queues, and took 11 s. Preempting it (`45ef86c8`) had given 12 s, but discarded its copies.

**Test.** `test/repro/running_repairs_wait_behind_fill.py`.

**Cost.** See [single_repairs_discard_fill](single_repairs_discard_fill.md).
