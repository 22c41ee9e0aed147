# marker_sync_waits_behind_repair

**Found by** a model-run check of leads.

**Symptom.** While a node was repaired under saturating viewers, a hide was still not on disk 12 s after its acknowledgement.

**Cause.** The sync was a background operation, behind jobs whose deadlines are up to 2 minutes in the past.

**Fix.** The write waits for the sync, which is first in the uploads' class.

**Test.** `TestMarkersAreAcknowledgedOnlyAfterASyncInTheUploadClass`.

**Cost.** See [power_loss_undoes_takedowns](power_loss_undoes_takedowns.md).
