# hide_ignores_unmatched_path

**Found by** a model-run check of the clients.

**Symptom.** `files hide --from` listed `café.jpg` in composed form, and the stored name was decomposed. The command succeeded, and the file stayed public.

**Cause.** It did not tell a path without a file from one that was already hidden.

**Fix.** After the hide, a listed path must match a file that was hidden, or an unreferenced file of the current version. So must a pattern outside ASCII for a named video.

**Test.** `TestHideFailsForUnmatchedPath`.

**Cost.** One more request for each video. Repeating the hide of a file that only a retained version has now fails, although the file stays hidden.

**What failed.** Other patterns may still match nothing, because scripts apply one pattern to videos that lack the file.
