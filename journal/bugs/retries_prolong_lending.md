# Retries prolong lending

**Found by** a model-run tester of the [faster replica builds](../replica-build-rate.md), on 13 slow emulated disks. Each figure is of one or two runs.

**Symptom.** While replicas are missing, a surge of 50 s with players that retry caused refusals until 345 s after it, at half the admission limit. Without lending they ended after 80 s.

**Cause.** `lendHeadroom` counts retries as demand, and lending causes retries.

**Fix.** Lending pauses for at least 30 s once the attempts have fallen to 70% of their peak, beyond the noise of their count. It resumes only if the cluster fills without it.
Side by side, refusals ended 71 s after the surge, and 111 s without the fix. In a fluid model they end at most 16 s later than without lending, and up to 668 s later before.

**Test.** `TestLendingDoesNotProlongTheRefusalsAfterASurge`, and the script.

**Cost.** A lasting overload whose demand falls by a third lends nothing until it has filled the cluster again. That was not measured on processes.

**What failed.** `a3c13096` only paused lending after as long as the overload had lasted, so refusals ended after 120 to 130 s. Retries cannot be counted, because viewers share playback paths.
Resetting the overload's age was rejected: retries subside at each pause, so no replica with a long payback would ever qualify.
