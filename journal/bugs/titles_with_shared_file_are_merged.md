# titles_with_shared_file_are_merged

**Found by** a model-run check of the clients.

**Symptom.** Episodes that shared a music track became one video, of which only one episode played.

**Cause.** Entries were joined by any shared track, and byte ranges were ignored.

**Fix.** A track joins entries only if it is a variant, or video of an MPD's longest period. Ranges that cover less than 90% of their files are part of a track's identity.

**Test.** `TestWalkKeepsSimilarTitlesSeparate`.

**Cost.** The next import stores such episodes under their own IDs, and leaves the merged video.
