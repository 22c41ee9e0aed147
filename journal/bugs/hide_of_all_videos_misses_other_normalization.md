# hide_of_all_videos_misses_other_normalization

**Found by** a model-run check of the fix of [unlisted_hide_misses_other_normalization](unlisted_hide_misses_other_normalization.md).

**Symptom.** `files hide --all --pattern café.jpg` succeeded, and a package with that name in NFD still served the file. So did a named video after a rollback, if only its retained version had that form.

**Cause.** The command hid the other form only for a named video whose current version had no match or could not be listed.

**Fix.** It always hides the other form, except an exact path that a named video's current version has beside the given one.

**Test.** `TestHideSelectsEquivalentNames`: `AllVideos` and `RetainedVersion`.

**Cost.** One more request for each video, if a pattern has another form.
