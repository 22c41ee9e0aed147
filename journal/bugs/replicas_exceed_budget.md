# The benchmark's replicas exceeded the library's budget

**Found by** the benchmark's audit.

**Symptom.** After long or repeated trials, the replicas stood for 5.7 to 8.2% of the library's bytes, against 5%.

**Cause.** The benchmark's view counts. The controller kept to the budget that it was given, and the audit's sum was right. A rare video of the sample stands for thousands. It got the starts of all of them,
but the history of one. Within minutes it therefore looked popular, and took replicas from videos with small weights.

**Fix.** The benchmark multiplies the history, with the controller's prior, by the largest weight. The scores keep their order, and no start weighs more than it would in the library.
A trial of 4 minutes on 13 servers ended at 8.07% before and 4.95% after, with 26.2% of the sample's bytes in both.

**Test.** `TestStartsOfATrialKeepTheLibraryWithinItsReplicaBudget`, which finds 8.4% without the scaling.

**Cost.** In a trial, a premiere without history rises more slowly in the ranking than it would in the library, and every video has the 12 views that flash requires. The published trials predate the change.

**What failed.** A first test ranked whole videos, and passed without the fix. It has to rank ranges, as the controller does.
