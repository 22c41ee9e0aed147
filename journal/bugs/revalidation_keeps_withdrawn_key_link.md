# revalidation_keeps_withdrawn_key_link

**Found by** a model-run check of the clients.

**Symptom.** After `files hide` of an encryption key, a gateway answered its file link with 404, but nginx kept serving the key.

**Cause.** The gateway answered a cache's revalidation with 304 if any pattern matched the file, before it checked that a referenced file needs its exact path. The hide itself can store `*`. The checks of open responses had the same omission.

**Fix.** Revalidations and open responses apply the rule for referenced files.

**Test.** `TestHides/ReferencedKey` in `test/operations`.

**Cost.** A gateway's first revalidation of a version reads its playlists, unless a pattern is the file's exact path, which costs a second read of the catalog instead. See also `slow_manifest_keeps_open_key_response`.
