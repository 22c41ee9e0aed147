# upload_skips_destroyed_video

**Found by** a model-run tester of the clients.

**Symptom** After 5 disks were lost, `upload` and `import --replace` reported the unreadable video as stored.

**Cause** A skip compared only the record.

**Fix** Before a skip, `GET …/settings?if_readable=true` reads the manifest and the smallest object from the storage nodes. After its 409, `upload` stores the video again; `import` does with `--replace`, and fails without. A busy node gives 503, so a peak replaces nothing.

**Test** `TestUnreadableVideoIsNotSkipped`.

**Cost** One request and one read for each skipped video. The scope `upload` may read the settings. A gateway of v0.8.0 does not check. Damage in only other objects is found by `verify`.

**What failed** The manifest alone proves nothing, because every fragment has a whole copy of it.
