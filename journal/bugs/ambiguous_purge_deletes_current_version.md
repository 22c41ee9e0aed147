# ambiguous_purge_deletes_current_version

**Found by** a model-run check of leads.

**Symptom.** After `catalog purge` of an ambiguous version, two rebuilds deleted the current version and its files.

**Cause.** The purge stored no removal. The first rebuild took the retired newest version for a deleted video and stored a deletion above the current version, and the second applied that.

**Fix.** The purge stores the removal. A removal that the catalog knows is no deletion of the video, and the catalog's own deletion never removes its current version. That also covers both states that v0.6.0 may have left.

**Test.** `TestPurgeOfALaterAmbiguousVersionKeepsTheCurrentOne` and `TestCurrentVersionSurvivesWhatAPurgeOfAnEarlierReleaseHasLeft`.

**Cost.** One key for each purged version, for 90 days.
