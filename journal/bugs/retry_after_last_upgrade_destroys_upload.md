# retry_after_last_upgrade_destroys_upload

**Found by** a model-run check of retried writes.

**Symptom.** The last gateway of v0.6.0 committed a delete, and was upgraded before the client had the response. The retry deleted a later upload.

**Cause.** The absence of a receipt was trusted if all nodes store receipts now, although they did not at the first attempt.

**Fix.** A process remembers when it last saw an earlier format level, in the registry or in its own previous registration. A retry from before that time needs an unchanged video.

**Test.** `TestRetryFromBeforeTheLastUpgradeNeedsAnUnchangedVideo`.

**Cost.** The time is not stored, so a gateway that starts between the last upgrade and the retry does not know it.
