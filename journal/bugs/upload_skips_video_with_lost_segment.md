# upload_skips_video_with_lost_segment

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With one segment damaged in 5 fragments, a repeated `upload` skipped the unreadable video.

**Cause.** The check before a skip reads only the manifest and the smallest object.

**Fix.** The gateway also asks the 12 homes for the damage that they know, which they answer from memory. If one has some and under 8 are intact, it reads every object.

**Open.** Damage that no read, scrub or `verify` has found still passes.

**Test.** `TestUnreadableVideoIsNotSkipped/DamagedSegment` in `test/operations` checks the fix, and then skips for the remainder.

**Cost.** 12 calls without disk access for each skip.

**What failed.** Reading every object of every video was rejected, because a repeated import would read the whole library.
