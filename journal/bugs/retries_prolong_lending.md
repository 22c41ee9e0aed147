# Retries prolong lending

**Open.**

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** While replicas are missing, a surge of 50 s with players that retry caused refusals until 345 s after it, at half the admission limit. Without lending they ended after 80 s.

**Cause.** `lendHeadroom` counts retries as demand, and lending causes retries.

**Attempt.** `a3c13096` pauses lending after as long as the overload had lasted. Refusals now end after 120 to 130 s. Discounting retries was not tried.

**Test.** `test/repro/retries_prolong_lending.py` failed one of two runs.
