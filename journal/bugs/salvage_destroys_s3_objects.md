# A salvage destroys S3 objects

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** After `salvage --apply --all`, a running gateway never listed the lost objects of a prefix that had been written since. The next compaction purged them.

**Cause.** Packs were salvaged like versions of a video, at positions that cached logs and checkpoints had passed.

**Fix.** A gateway computes the state after the lost packs, and writes its objects, deletions and snapshots as new packs, for the keys that have not been written since. The lost packs are then retired. The purges of a lost compaction are no longer applied, and `adopt` refuses packs.

**Test.** `TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince`.

**Cost.** The salvage of S3 writes needs a gateway of this release, and copies their bytes. A multipart upload that was begun but not completed on the lost nodes is not recovered. By reading, a key whose later deletion a commit has absorbed is staged again, because nothing tells it from a new one.
