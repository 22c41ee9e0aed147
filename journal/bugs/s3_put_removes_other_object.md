# s3_put_removes_other_object

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** A PUT of `comedy/trailer.mp4` removed `drama/trailer.mp4` and replaced its video. A copy to a backup bucket removed its source.

**Cause.** All buckets and rules share the video IDs, and a commit replaced any current version.

**Fix.** A commit or single file gets 409 while another directory's log has the snapshot of the current version; see [the design](../s3-keys-and-videos.md).

**Test.** `TestKeysAndVideosFollowTheModel` in `test/s3`.

**Cost.** A write that replaces a version without keys in its own directory reads one log for each rule of each bucket.

**What failed.** A field in the record was rejected on paper: the versions of v0.8.0 would lack it.
