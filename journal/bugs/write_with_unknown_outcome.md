# write_with_unknown_outcome

**Found by** a model-run check of history.

**Symptom.** The gateway's own retry published a file again after a hide, and two rollbacks with one `If-Match` both succeeded.

**Cause.** The writes recognized their success by equal patterns or a changed expiry. Premieres and node settings had the same fault, and the controller could delete a premiere that was announced after its scan.

**Fix.** See [delete_acknowledged_without_effect](delete_acknowledged_without_effect.md). The controller deletes only the premiere that it read.

**Test.** `TestOutcomeOfATimedOutWriteIsExact` in the catalog.

**Cost.** That of the receipts.
