# track_edit_applied_twice

**Found by** a model-run check of suspects.

**Symptom.** The removal of a track took effect and got 404.

**Cause.** The edit took the false 412 of [upload_commits_despite_412](upload_commits_despite_412.md) for a conflict, and ran again.

**Fix.** That of the false 412.

**Test.** `TestOutcomeOfATimedOutWriteIsExact` in the catalog.

**Cost.** None.
