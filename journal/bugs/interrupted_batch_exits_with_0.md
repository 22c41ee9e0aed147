# interrupted_batch_exits_with_0

**Found by** the black-box check of the clients and connectors.

**Symptom** After a signal, `delete` and `withdraw` exited with 0 although most videos still played.

**Cause** Both loops ended with the context, and returned only the errors of requests.

**Fix** They fail and name the remaining IDs. `files hide` and `files publish` also continue after one video's 409, such as a full deny list.

**Test** `TestInterruptedBatchFails`, `TestBatchContinuesAfterConflict`.

**Cost** On a standby, a batch prints one failure for each video.
