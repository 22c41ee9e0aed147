# upload_skips_destroyed_video

**Found by** a model-run tester of the clients.

**Symptom** After 5 disks were lost, `upload` and `import --replace` reported the unreadable video as stored.

**Cause** A skip compared only the record.

**Fix** Before a skip, `GET …/settings?if_readable=true` reads the manifest and the smallest object from the storage nodes. After its 409, `upload` stores the video again; `import` does with `--replace`, and fails without. Nodes that are only busy or down give 503, which the commands retry, so a peak or an outage replaces nothing.

**Test** `TestUnreadableVideoIsNotSkipped`.

**Cost** One request and one read for each skipped video: repeating an import of 600 small files took 1.6 s, against 0.5 s with v0.8.0 (two runs each, 3 cores). While too many nodes are down, `import` waits instead of skipping. The scope `upload` may read the settings. A gateway of v0.8.0 does not check. Damage in only other objects is found by `verify`.

**What failed** The manifest alone proves nothing, because every fragment has a whole copy of it. At first every failed read without a busy node counted as a loss, which would have failed an import during an outage.
