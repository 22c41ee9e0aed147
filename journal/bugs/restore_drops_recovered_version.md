# restore_drops_recovered_version

**Found by** a model-run check of the operator's tools.

**Symptom.** Versions that had been recovered from returned lost nodes were deleted by the restore of a backup from before the loss.

**Cause.** The rebuild took their order from the backup, and ignored the raised one in their markers. They then preceded the ID's first upload, which proves a deletion.

**Fix.** A later order in a marker's record counts too.

**Test.** `TestVersionOfReturnedLostNodesSurvivesABackupFromBeforeTheirLoss`.

**Cost.** None.
