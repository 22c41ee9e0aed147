# Single repairs slow a fill

**Open.** The fix of [running_repairs_wait_behind_fill](running_repairs_wait_behind_fill.md) caused it, and stays, because repairs outrank capacity.

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** With one small repair every 40 s, a fill built 24 to 35 MB in 160 s, against 74 without repairs, and 48 before the faster builds.

**Cause.** A repair discards the running replica copies of the whole fleet.

**Attempt.** `a3c13096` keeps the fill at its earlier concurrency for 3 minutes after a repair, so that less is discarded. It built 33 MB, with less disk time.
A fleet that repairs something every 3 minutes, as a large one may, thus gains little from the faster builds. Giving repairs precedence in the disk queue, instead of preempting, was not tried.

**Test.** `test/repro/single_repairs_discard_fill.py` failed one of two runs.
