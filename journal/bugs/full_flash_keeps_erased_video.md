# Full flash kept the bytes of an erased video

**Found by** the black-box check of disks and repair.

**Symptom** With the file system of a `--flash-dir` full, 524 files of an erased video remained after 200 s, and the directory stayed unusable.

**Cause** Opening failed when the state could not be saved, and only open caches were purged. A configured capacity was never reduced.

**Fix** Opening removes the files of the copies that the node does not store before it writes anything, and is repeated each minute. A capacity above the available space becomes 90% of that space.

**Test** `TestFlashThatCannotSaveItsStateRemovesEvictedCopies` and `TestFlashIsNoLargerThanItsFileSystemAllows`. The script passes.

**Cost** A cache that has shrunk grows again only when it is next opened.

**What failed** Nothing that was run.
