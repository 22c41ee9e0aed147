# A salvage cannot apply a lost erasure

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** An upload, a delete and the erasure of the trash were lost, and the video was deleted again after the rebuild. Each salvage exits with 1, advises to erase the video, and leaves it in the trash.

**Cause.** The version that the lost upload had replaced does not count as removed from the trash (`followsDelete`), and is now an entry, which a purge refuses.

**Fix.** The salvage purges an entry [without the versions that outlast it](salvage_erases_later_upload.md), so it need not refuse one.

**Test.** `TestSalvageDestroysOnlyWhatAHistoryHasDestroyed`, and `test/repro/salvage_fails_lost_erasure.py`.

**Cost.** None.
