# repeated_delete_is_logged_twice

**Found by** a model-run tester of the fix for [delete_of_absent_video_misses_waiting_file](delete_of_absent_video_misses_waiting_file.md), which caused it.

**Symptom.** While a gateway was paused, one delete of a video in the trash added two entries to the change log.

**Cause.** The record that stops a waiting file was a write of its own, before the delete.

**Fix.** The delete itself makes that record. Skipping it for a video in the trash, as was suggested, would have missed a new file of that ID.

**Test.** `TestEncoders/DeleteOfAnUnreadFile`, which failed without the fix, and the script of this name.
