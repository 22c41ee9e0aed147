# old_hiding_is_applied_again

**Found by** a model-run check of open leads.

**Symptom.** A rebuild hid the poster of a later upload, by a hiding of an earlier rebuild.

**Cause.** The catalog forgot a hiding once it was applied, so the marker that says so was never repaired. It left with the drained nodes, and one node kept the pending marker.

**Fix.** The applied hiding keeps its key, a rebuild restores it, and the controller republishes it like other markers. An order by the clock could skip a hiding, and one by incarnation would skip that of a node which returns after `declare-lost`.

**Test.** `TestAppliedHidingIsRepublishedAfterEveryRebuild`.

**Cost.** One small key and its markers, without expiry, for each hide during a rebuild.
