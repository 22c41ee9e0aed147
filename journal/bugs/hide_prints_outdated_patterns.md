# hide_prints_outdated_patterns

**Found by** a model-run check of the fix of [hide_of_all_videos_misses_other_normalization](hide_of_all_videos_misses_other_normalization.md).

**Symptom.** `files hide pilot --pattern 'é*' --json` printed an outdated `revision`, and public `patterns` with a file that it had just hidden.

**Cause.** The command read them before it hid the other normalization form.

**Fix.** It reads them again.

**Test.** `TestHideReadsItsJSONOutputAfterTheLastChange`.

**Cost.** One more request with `--json`, if a pattern has another form.
