# many_exclusions_make_takedowns_inexact

**Found by** a model-run check of the fix of [many_wildcard_hides_hide_all_files](many_wildcard_hides_hide_all_files.md). No release had it.

**Symptom.** A video with 9 files got 120 wildcard hides during a rebuild. Afterwards, `files hide` with a name in the other Unicode normalization form succeeded, and the file was still served.
A new list also withdrew files that it named from the retained version, so they got 404 after a rollback.

**Cause.** Takedowns treated every version with over 100 wildcard exclusions as unreadable, however few files it had. `files hide` checks no names after `"unlisted": true`.

**Fix.** They do so only if the product of exclusions and files also exceeds a million.

**Test.** `TestTakedownsOfFewFilesStayExactWithManyExclusions`.

**Cost.** Up to a million matches for each version. Above the limit, as for an unreadable version, a new list can still withdraw too much (expected failure `TestListOfManyFilesStaysExactWithManyExclusions`), and `files hide` [detects no misspelling](unlisted_hide_misses_other_normalization.md).

## The deny list

**Fix.** Hides go to [one list for each ID](../deny-list.md) and add no exclusions. Stored ones are matched in full, after a comparison of each wildcard's literal prefix and suffix. A hide matches only its own files against them, and only to report them.

**Test.** `TestTakedownsStayExactWithManyStoredExclusions`.
