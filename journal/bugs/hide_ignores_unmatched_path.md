# hide_ignores_unmatched_path

**Found by** a model-run check of the clients.

**Symptom.** `files hide --from` listed `café.jpg` in composed form, and the stored name was decomposed. The command succeeded, and the file stayed public.

**Cause.** It did not tell a path without a file from one that was already hidden.

**Fix.** After the hide, a listed path must match a file that was hidden, or an unreferenced file of the current version. So must a pattern outside ASCII for a named video.
If the video has had other versions, the command instead hides the path in both normalization forms, and warns.
It still fails if a public file or its directory is similar: equal apart from case, accents and punctuation, and from either the extension and leading directories, or one edit outside its digits.

**Test.** `TestHideFailsForUnmatchedPath`, `TestHideAcceptsPathOfAnotherVersion`, `TestHideOfReplacedVideoFailsForMisspelledPublicFile`, `TestHideOfReplacedVideo`. Its `DissimilarPath` shows the remainder.

**Cost.** One more request for each video, and up to three with an unmatched path. The listing has the field `has_predecessor`.
A repeated hide of `poster.png` fails once a later version has published `poster.jpg` instead.

**What failed.** The first fix failed the repetition of a successful hide if only a replaced version had the file. Once that version is purged, nothing distinguishes its path from a misspelled one.
Other patterns may still match nothing, because scripts apply one pattern to videos that lack the file.
Failing whenever the current version still has a public file was built too. It failed the repeated hide of a purged version's `cover.jpg`, which v0.6.0 accepts.
No fix is possible for versions that are already purged: the cluster has no record of their paths. For later ones it would have to keep every path of every version, which was not built.
With a gateway of v0.6.0, which lacks `has_predecessor`, that repeated hide fails.

## The deny list

**Fix.** With [one list for each ID](../deny-list.md), a repeated hide matches its entry, so the gateway can refuse every other pattern that matches no file of a stored version. The heuristics above are gone. "No fix is possible" assumed that all paths must be remembered; only the hidden ones must.

**Test.** `TestHides/UnmatchedPath`, `TestHideOfUnmatchedPatternChangesNothing`.
