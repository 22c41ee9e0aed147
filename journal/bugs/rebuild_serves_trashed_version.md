# A rebuild takes a version out of the trash

**Found by** the model-run black-box check of the second site.

**Symptom.** Its MP4 link got 200 after the rebuild of a standby.

**Cause.** The rebuild cleared the deletion of every version of a video that exists.

**Fix.** It keeps the deletion that the version's latest record has. The mirror writes a marker when it takes a version out of the trash, and moves one that the primary does not know into it.

**Test.** `TestRebuildKeepsSingleVersionsOfAVideoInTheTrash`.

**Cost.** None.

**What failed.** The script passed with the mirror's change alone, which would not have protected a primary.
