# hide_of_retained_name_misses_current_version

**Found by** a model-run check of the fix of [hide_of_all_videos_misses_other_normalization](hide_of_all_videos_misses_other_normalization.md).

**Symptom.** A retained version had `café.jpg` in NFC, and the current version in NFD. `files hide pilot --pattern café.jpg` reported the file as hidden, but it stayed public in the current version. `--from` did the same.

**Cause.** The retained file counted as a match. The command then took the current version's path for a distinct file, without checking that this version also had the given path.

**Fix.** The other form is omitted only if the current version has both exact paths.

**Test.** `TestHideSelectsEquivalentNames/CurrentVersion`. The test's gateway now reports the hidden files, as a real one does.

**Cost.** A name with unescaped brackets is no exact path, so it hides both forms.
