# premiere_survives_delete

**Found by** a model-run check of history.

**Symptom.** An upload just after a delete inherited the deleted video's premiere.

**Cause.** The delete kept the premiere if any video had the ID.

**Fix.** A premiere stores its video's creation time, and the delete removes it if that precedes the deletion. The two can be in different shards, so the removal follows the commit, and a retry of an interrupted delete repeats it.

**Test.** `TestDeleteRemovesOnlyThePremiereOfItsVideo`.

**Cost.** One field, which v0.6.0 ignores.
