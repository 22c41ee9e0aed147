# s3_undelete_of_old_delete_omits_keys

**Open. Found by** a model-run tester of the upgrade. It is the remainder of [s3_undelete_omits_keys](s3_undelete_omits_keys.md).

**Symptom** v0.8.0 deleted the 5 keys of a video in order. After the upgrade and an undelete, 1 was listed.

**Cause** A deletion that v0.8.0 has staged lacks the video's order, so nothing shows whether it preceded the delete or followed an undelete.

**Not built** Taking every such deletion for undone would bring back a key that a client has deleted after an undelete under v0.8.0, and the next commit would publish it.
The bug ends when the trash of that release expires.

**Test** The script, whose control passes.
