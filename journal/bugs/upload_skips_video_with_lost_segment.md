# upload_skips_video_with_lost_segment

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With one segment damaged in 5 fragments, a repeated `upload` skipped the unreadable video.

**Cause.** The check before a skip reads only the manifest and the smallest object.

**Fix.** None; the bug is open. `verify` finds the damage.

**Test.** `TestUnreadableVideoIsNotSkipped/DamagedSegment` in `test/operations`, an expected failure.

**Cost.** None.

**What failed.** Reading every object was rejected, because a repeated import would read the whole library. The nodes' known damage is not consulted.
