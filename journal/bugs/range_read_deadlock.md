# range_read_deadlock

**Found by** a model-run check of playback.

**Symptom.** 400 small ranges that each straddle two fragments were never answered, and neither was any later segment.

**Cause.** `loadSmallRange` held the first fragment's share of the read budget while it waited for the second.

**Fix.** The second read uses `ImmediateDeadline`: it does not wait for the budget, nor for a shared read that does.

**Test.** `TestSecondReadOfARequestDoesNotWaitForTheFirst`.

**Cost.** Such reads can exceed the budget by one fragment each.

**What failed.** Ending the first reservation early, as proposed, would let every waiting request keep a fragment outside any limit.
