# grown_file_leaves_truncated_video

Open. The fix in `a3eeaa7` lost data, and was undone.

**Found by** a model-run check of earlier fixes.

**Symptom.** A file grows after its last byte was sent. `upload` fails and says that the video may be incomplete, but the video that it has created stays.

**Cause.** The command undoes only a replacement.

**Test.** `TestAccess/GrowingFile/grown-new-file` and `grown-new-tus` are expected failures.

**What failed.** `a3eeaa7` deleted the video, on condition that its only version was the uploaded one. That [deleted a video](changed_file_undoes_confirmed_upload.md) that a second `upload` had confirmed.
If the source is overwritten instead of extended, it also deletes the only copy of the uploaded content. Unlike a rollback, a delete cannot be reversed. No check ends the race, because the file can grow just after the last one.
