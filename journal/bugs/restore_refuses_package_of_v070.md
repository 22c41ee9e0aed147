# A package of v0.7.0 with a second title could not be restored

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** v0.7.0 served the playlists of one title with the MPD of another. The export was verified, but every
restore got 422, because the entry was ambiguous.

**Cause:** The restore needed an entry that serves exactly the old playlists.

**Fix:** It falls back to the entry with the same HLS playlists.

**Test:** `TestFindEntryDisregardsTheMPDOfAnotherTitle`.

**Cost:** The restored video does not serve the other title's MPD.
