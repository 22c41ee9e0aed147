# purged_version_hides_public_file

**Found by** a model-run check of file links, after `public_file_listing_races_removal`.

**Symptom.** A file link, or a request for one, got 404 for a file that was public in every version, if the video was replaced and purged during the request. v0.6.0 does the same.

**Cause.** The record and the patterns are read in two transactions. A removal between them deletes the patterns, and absent patterns meant an empty list.

**Fix.** If the patterns are absent, these requests read the version again. If it is gone, they look the video up again, as in `start_gets_404_for_existing_video`.

**Test.** `TestFileOfPurgedVersionIsLookedUpAgain`.

**Cost.** One more read of the catalog for a version that never had patterns.

**What failed.** Without a pause of the reading gateway, 40 overwrites and purges showed nothing. A stream's files need no change, because a stream ends with its version.
