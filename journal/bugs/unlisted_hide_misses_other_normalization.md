# unlisted_hide_misses_other_normalization

**Found by** a model-run search for other cases of [many_exclusions_make_takedowns_inexact](many_exclusions_make_takedowns_inexact.md).

**Symptom.** During a rebuild, `files hide pilot --pattern café.jpg` succeeded. The stored name was in NFD, and the file was still served afterwards.

**Cause.** After `"unlisted": true`, the command neither checked its patterns nor hid their other normalization form.

**Fix.** It then hides both forms, as it does for the files of retained versions.

**Test.** `TestHideAcceptsPathOfAnotherVersion/unlisted`.

**Cost.** Such a name takes a second request and a second exclusion. Other misspellings cannot be detected without a listing.

## The deny list

**Fix.** The [one list for each ID](../deny-list.md) compares patterns and paths in NFC, so the command sends one form. An entry that could not be compared with the files is marked, and a repetition of the hide fails if it matches nothing.

**Test.** `TestDenyListSurvivesRebuilds`, `TestRepeatedHideChecksThePatternsOfAHideDuringARebuild`.
