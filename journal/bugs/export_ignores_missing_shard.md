# export_ignores_missing_shard

**Found by** a model-run test of the export against MinIO.

**Symptom** With only one of two shards started, 17 of 30 videos were exported. `mirror status --max-lag`, `mirror verify` and the restore all exited with 0.

**Cause** They read only the checkpoints and records that exist.

**Fix** The status requires each shard of the newest checkpoint's shard count, and ignores earlier counts. A verification or restore does its work, and then fails unless all shards of some count have caught up once.

**Test** `TestExportKeepsOtherObjectsAndReportsMissingShards`.
