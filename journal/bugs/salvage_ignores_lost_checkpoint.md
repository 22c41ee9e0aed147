# A salvage ignored a lost checkpoint

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** A directory existed before the loss, and its lost writes had been compacted, as they are after every commit. The salvage exited with 0, but the salvaged version had no S3 keys, and a deleted key returned.

**Cause.** The replay began at the first lost pack that still existed. The lost compaction had purged the earlier ones, so the checkpoint's position lay before that pack, and was ignored.
Deletions, empty objects and completed multipart uploads were also skipped if their own pack was gone.

**Fix.** The lost part of a log begins no later than its last checkpoint. An object is replayed if its bytes are reachable or it has none (`staging/replay.go`).

**Test.** `TestReplayAppliesACheckpointWhoseEarlierPacksWerePurged`, and `test/repro/salvage_ignores_lost_checkpoint.py`.

**Cost.** None.

**What failed.** The existing test lost its writes before any compaction of an older log. The suggested boundary, the catalog's last pack before the lost ones, was not used: a compaction after the rebuild can purge that too.
