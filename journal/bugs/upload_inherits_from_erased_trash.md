# upload_inherits_from_erased_trash

**Found by** a model-run check, as a lead. A test that orders the two transactions confirmed it. No release had it.

**Symptom** An upload that overlapped `trash erase` committed after it, but had the period and withdrawal of the erased video.

**Cause** The commit read the last entry of the trash, but was conditional only on the current record and the deletion order. An erasure changes neither.

**Fix** Every command that gives an ID a current version is conditional on that entry too. That includes an adoption.

**Test** `TestUploadInheritsNothingFromATrashThatIsErasedBeforeItsCommit`.

**Cost** One comparison, if the ID is in the trash. A repair of that entry makes the commit read again.
