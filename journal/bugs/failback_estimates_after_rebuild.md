# A failback depends on times after a rebuild of the promoted site

Open.

**Found by** reading the fix of `failback_clock_skew_displaces_writes` and `failback_undoes_pending_delete`.

**Symptom.** The site was promoted by v0.8.0, or has rebuilt its catalog before the failback. If the former primary's clock is ahead, its unmirrored upload is only retained, with a conflict. If its takedown was pending for over 15 s and the promoted site has written the same ID, the takedown can be lost.

**Cause.** No marker or backup has [the recorded base](../failback-base.md), so it is estimated from times.

**Attempt.** An ID that the promoted site has not written needs no time of the former primary, which narrows the second case. Taking every other ID for a conflict would withdraw again all that the promoted site has published. A fix needs the base in markers, and in the rebuild's merge of them.

**Second attempt.** The mirror keeps the local orders at or above those that it has applied, so a lower one proves that a delete or a withdrawal has not arrived. That needs no clock, and saves a pending takedown beside an upload
(`TestEstimatedFailbackKeepsAPendingTakedown`). It proves nothing once the promoted site has raised the same order, by its own delete, rollback or change of the availability, nor for hides, whose orders are local.

**Test.** `TestEstimatedFailbackDependsOnNoClock` is expected to fail. `TestSeededHistoriesAfterAPromotionByV080` checks the estimate with equal clocks.
