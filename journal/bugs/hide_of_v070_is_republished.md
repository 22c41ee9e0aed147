# An upload published a file that v0.7.0 had hidden

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** After the upgrade, an upload with `public=poster.jpg` made the old link of the hidden file return 200.

**Cause:** v0.7.0 stored a hide only in the patterns of the existing versions, and only the command line guarded against
that.

**Fix:** Before an upload with patterns, the gateway puts each selected file on the deny list if an edited version does
not publish it and the list is incomplete. The upload then warns, as for any hidden file.

**Test:** `TestUploadFindsTheHidesOfAnEarlierRelease`.

**Cost:** An upload with public files makes 2 or 3 more reads of the catalog. A file that such a version never selected
cannot be told from a hidden one, so it needs `files publish` too.
