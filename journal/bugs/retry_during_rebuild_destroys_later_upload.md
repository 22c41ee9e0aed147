# retry_during_rebuild_destroys_later_upload

**Found by** a model-run check of retried writes.

**Symptom.** A delete lost its response, the ID was uploaded again, and the catalog was lost. The retry arrived during the rebuild and destroyed the upload. A retried hide undid a later publication in the same way.

**Cause.** Without a receipt, a retry proceeds if its video is unchanged. That check read the incomplete catalog, in which every video looks unchanged.

**Fix.** An incomplete catalog admits a retry only if its first attempt followed the start of the rebuild. Any other gets 409 with `outcome_unknown`, and so does one for a shard that is closed for a restore. A hide makes the check before it has any effect.

**Test.** `TestRebuildRefusesRetriesOfEarlierTakedowns`.

**Cost.** A takedown that is interrupted by the loss of the catalog must be sent again as a new request, which works during the rebuild.
