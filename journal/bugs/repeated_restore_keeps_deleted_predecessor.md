# A repeated restore kept an earlier version of a deleted video

**Found by:** A model-run tester of this round's changes to the second site.

**Symptom:** The source replaced a restored video and then deleted it. The next restore exited with 0, and the first
version played. If the source reused the ID, the links of the deleted version kept working.

**Cause:** Only the SHA-256 of the last exported version identified a restored video.

**Fix:** A record lists the earlier versions. The restore deletes such a copy, also before it stores the ID's next video.

**Test:** `testDeleteCoversEarlierVersions` in `TestRepeatedRestoreFollowsTheExport`.

**Cost:** See [what a restore remembers](../restore-state.md).
