# upload_skips_video_with_lost_segment

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With one segment damaged in 5 fragments, a repeated `upload` skipped the unreadable video.

**Cause.** The check before a skip reads only the manifest and the smallest object.

**Fix.** The gateway also asks the 12 homes for the damage that they know, which they answer from memory. If one has some and under 8 are intact, it reads every object.

**Open.** Damage that no read, scrub or `verify` has found still passes.

**Test.** `TestUnreadableVideoIsNotSkipped/DamagedSegment` in `test/operations` checks the fix, and then skips for the remainder.

**Cost.** 12 calls without disk access for each skip.

**What failed.** Reading every object of every video was rejected, because a repeated import would read the whole library.

## Damage that no node has found

**Fix.** A command that has read the whole source for its comparison also has the gateway read the whole video (`read_all`). That is every `upload`, and an `import` without a matching receipt.

**Test.** `TestUnreadableVideoIsNotSkipped/DamagedSegment` now repeats an upload first, which was skipped without the fix.

**Cost.** The skip of a package of 500 MB took 1.39, 1.10 and 1.09 s instead of 0.48, 0.49 and 0.52 s; its upload took 2.09 s (alternating runs, all nodes on 3 cores, files in the page cache). The reads have the priority of downloads, so they are slow on saturated disks.

**Still open** for an `import` with a matching receipt, which reads no source. Only a read finds such damage, and at that rate each resumed import would spend about a third of the time of its finished part on it, or far more on busy disks.
