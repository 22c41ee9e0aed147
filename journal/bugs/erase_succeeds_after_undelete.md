# erase_succeeds_after_undelete

**Found by** the black-box check of earlier fixes.

**Symptom** `delete --erase` succeeded although an undelete between its two requests had left the video playing.

**Cause** An erasure of nothing is normal without a trash, so it was no error.

**Fix** The command looks the video up afterwards, and fails unless it is gone.

**Test** `TestEraseFailsAfterUndelete`.

**Cost** One lookup for each ID. It also fails if another client has uploaded the ID meanwhile.
