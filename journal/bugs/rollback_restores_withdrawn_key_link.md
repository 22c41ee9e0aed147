# rollback_restores_withdrawn_key_link

**Found by** a model-run check of public files.

**Symptom** A `PUT` of `["*"]` ended the file link of a referenced key, and a rollback restored it.

**Cause** A retained version kept every file that the new list matched, although a referenced file needs its exact path.

**Fix** `withdrawFromRetained` applies that rule too, and covers the current version's referenced files.

**Test** `TestHides/KeyAfterRollback` in `test/operations`.

**Cost** None.
