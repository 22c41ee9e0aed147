# s3_full_disks_refuse_discard

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** On full disks, a discard, a delete and an abort got 503 after 50 s, and DeleteObjects left its video playing.

**Cause.** Each is a pack, and so an upload that needs free space. It also shared its pack and queue with PUTs, and preceded the delete of the video.

**Fix.** Removals and checkpoints have their own queue. Their packs may use a disk's reserve, down to half of the smaller of that and the default one, and a shard's reserve for takedowns. The video is deleted first.

**Test.** `TestRemovalsNeedNoFreeSpace` in `test/s3`, and `TestRemovalUsesHalfOfTheReserve` in `internal/storage/fragmentstore`. The shard's reserve has no test.

**Cost.** One parameter of the write protocol, which a node of v0.8.0 ignores. A pack still needs 12 nodes.

**What failed.** Nothing.
