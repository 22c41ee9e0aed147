# export_deletes_other_objects

**Found by** a model-run test of the export against MinIO.

**Symptom** The first `vodstore mirror --to s3://media` deleted the bucket's own `state/texas.mp4`, and exited with 0.

**Cause** A directory without a marker was taken for a new export, whose `state/` was emptied.

**Fix** A directory with objects and no marker needs `--take-over`, and only checkpoints are removed.

**Test** `TestExportKeepsOtherObjectsAndReportsMissingShards`.
