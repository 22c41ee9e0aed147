# A dead disk counted as read-only

**Found by** the black-box check of disks and repair.

**Symptom** An ext4 disk whose every read and write failed stayed `read-only`. With the scrub off, none of its 60 fragments was repaired in 120 s, and health counted no degraded video.

**Cause** The probe read `storage.json` and called `statfs`. The page cache answered both, and the probe itself kept that page cached.

**Fix** The probe also reads that file past the page cache: with each test write, at each probe while writes fail, and after any failed read of a copy. A failed disk returns only once that read succeeds.

**Test** `TestDeadDeviceFailsAlthoughThePageCacheAnswers`, which failed without the fix. The script passes.

**Cost** One read of 4 KiB for each disk every 30 s. An idle dead disk is found within 30 s.

**What failed** Nothing that was run. A file system that keeps small files in its cached metadata, as btrfs does, was not tested.
