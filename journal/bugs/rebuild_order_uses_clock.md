# rebuild_order_uses_clock

Open.

**Found by** a model-run check of the journal and the history.

**Symptom.** A video is deleted during a rebuild, and the catalog is lost again before the controller has applied and published that. If the cluster's time had stepped back by more than 4 s since the upload, and has not caught up, the video returns. That needs wrong clocks on most machines.

**Cause.** The delete cannot know the orders of unread versions, so its marker has the cluster's time plus 14 s.

**Fix.** Partial. The markers of a failed takedown, rollback or purge on unread nodes are now [discarded](../final-rebuilds.md), so those orders no longer rest on a clock.

**Test.** `TestUnreadTakedownDeletesNoLaterUploadWhateverItsOrderIs` passes. `TestDeleteBetweenTwoLossesSurvivesAStepOfTheClustersTime` is an expected failure.

**Cost.** None.

Two designs for the rest were rejected by reasoning, and not built. A marker that deletes everything until a rebuild has confirmed it also deletes a later upload, if its nodes were declared lost and return.
A marker that deletes all versions of earlier incarnations does the same after one wrong clock on the operator's machine. Both trade a video that returns for one that is destroyed.
