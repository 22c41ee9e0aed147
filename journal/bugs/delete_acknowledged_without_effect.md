# delete_acknowledged_without_effect

**Found by** a model-run check of history.

**Symptom.** A `DELETE` whose transaction timed out returned 204, and the video stayed.

**Cause.** Writes inferred their own success from the state. Here another client had replaced and purged the version, whose absence passed for the delete.

**Fix.** `Catalog.updateOnce` adds a receipt to the commit. After a timeout it sends the same transaction until it is applied or rejected, and the receipt tells which. Deletes, purges, rollbacks, public files, premieres and node settings use it. A delete takes effect in one transaction, also during a rebuild.
The receipt has the form of an aborted upload intent, which v0.6.0 expires and omits from backups. A committed one would be queued for read replicas.

**Test.** `TestOutcomeOfATimedOutWriteIsExact` in the catalog.

**Cost.** One catalog key for 10 minutes for each of these writes.
