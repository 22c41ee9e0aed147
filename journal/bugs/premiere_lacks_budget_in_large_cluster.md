# premiere_lacks_budget_in_large_cluster

**Found by** [the peak on 1,800 servers](../peak-on-machines.md#1800-servers-without-flash-passed-with-33-refusals), with a log line for each refusal.

**Symptom.** Gateways refused 21 starts in an announced premiere's first second, although it had 818 extra copies and the cluster was 71% used.

**Cause.** A plan has budgets for the 512 videos with the most reported demand. A premiere has no demand before it starts, so a large audience displaced it.
Gateways then limited it like a cold video, by its 12 homes and without its announced rate. Each of 100 gateways had room for about one start.

**Fix.** Premieres within 5 s of their start come first in that ranking.

**Test.** `TestPremiereHasABudgetBesideManyHotVideos`. The fix has not run on many machines.

**Cost.** The least watched of 512 videos loses its budget for 10 s.

**What failed.** [An earlier fix](../unequal-gateways.md#the-last-13-refusals-at-full-size) gave the premiere's budget the announced rate. It came from reading, and its test had 20 videos, so the budget was always in the plan.
