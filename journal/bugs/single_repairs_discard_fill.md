# Single repairs slow a fill

The first fix of [running_repairs_wait_behind_fill](running_repairs_wait_behind_fill.md) caused it.

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** With one small repair every 40 s, a fill built 24 to 35 MB in 160 s, against 74 without repairs, and 48 before the faster builds.

**Cause.** A repair discards the running replica copies of the whole fleet.

**Fix.** Nothing is discarded any more. The operations of repairs and drains precede those of a fill in every disk queue, and still follow endangered copies.
The fill starts fewer tasks only while such copies run on over an eighth of the nodes, because the repair limiter rises only beside idle disks.

| One run each, side by side on shared cores | Preemption | Precedence |
| --- | --- | --- |
| Replicas built in 160 s, with a repair every 40 s | 30 MB | 81 MB |
| Copies of a drain in 90 s | 22 | 37 |
| The repairs of a dead node | 5 in 18 s | 3 in 11 s |

**Test.** `TestOnlyConcurrentRepairsAndDrainsThrottleAFill`, `TestBackgroundJobsAreOrderedByPreferenceAndBoundedAge` and `TestFillResumesSoonAfterTheLastRestoration` replace the tests of the preemption. The script now expects 55 MB instead of 25.

**Cost.** One field in a pull request, which nodes of v0.8.0 ignore. A scrub or a rebalance also follows repairs and drains now.

**What failed.** `a3c13096` kept the fill at its earlier concurrency for 3 minutes after a repair, so that less is discarded. It built 33 MB, with less disk time.
A fleet that repairs something every 3 minutes, as a large one may, thus gained little from the faster builds.
