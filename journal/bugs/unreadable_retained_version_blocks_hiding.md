# unreadable_retained_version_blocks_hiding

**Found by** a model-run check of suspected causes.

**Symptom** No file could be hidden while a retained version was unreadable.

**Cause** A hide computed the new patterns from each version's files.

**Fix** For a version that cannot be listed within 10 s, a hide stores its patterns as exclusions and answers `unlisted`. A `PUT` keeps only those patterns of such a retained version that the new list certainly covers.

**Test** `TestHides/UnreadableVersion` in `test/operations`.

**Cost** That `PUT` may hide more files of a retained version than necessary. While a node of v0.5.0 is registered, a hide still needs the manifests.
