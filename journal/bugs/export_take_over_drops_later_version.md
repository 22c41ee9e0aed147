# export_take_over_drops_later_version

**Open. Found by** a model-run tester who read the exporter, and reproduced on in-process clusters.

**Symptom.** The export has an upload that the standby lacks. The standby is promoted and takes the export over. The record returns to the standby's state, and the upload's files leave the bucket after the export's retention.

**Cause.** A take-over assumes that the cluster is at least as recent as the export.

**Attempt.** If the standby's last write is the mirrored delete that the record names as preceding its video, the export keeps that video and reports it. That ends the case of an ID that was deleted and stored again.
It does not cover a replacement, or a later delete that the standby lacks. The standby cannot tell an unknown version from one that was rolled back or purged before its copy, and keeping that would keep a takedown out of the export.

**Test.** `TestExportFromAPromotedStandbyRepeatsOnlyNewTakedowns`: `UploadAfterAMirroredDelete` failed without the fix, and `UploadOverAMirroredVersion` is expected to fail.

**Cost.** None.
