# undelete_by_time_restores_older_video

**Found by** the black-box check of the clients and connectors.

**Symptom** `undelete --since` restored the first of two deletes of an ID, and did not mention the later video.

**Cause** That choice restores the state before a script's deletes, but only a comment said so.

**Fix** The command names the restored version and those that stay in the trash. The manual states the rule.

**Test** `TestUndeleteByTimeNamesTheLaterDeletes`.

**Cost** None.

**What failed** Restoring the last was rejected: after a stolen token has deleted, uploaded and deleted again, it would publish that upload.
