# A commit overtook an encoder's writes

**Found by** the black-box check of the S3 endpoint.

**Symptom.** After ffmpeg's exit, `vodstore commit` succeeded with all segments of the earlier encoding, if another client had just opened an idle connection.

**Cause.** A commit waited only for the writes that its own gateway's store had begun. These waited up to 1 s for the idle connection. Writes on another gateway or in the kernel's queue were as invisible.

**Fix.** It waits for the S3 port and the writes of every gateway that answers ([s3-encoder-writes](../s3-encoder-writes.md)).

**Test.** `TestEncoders/WritesInProgress`.

**Cost.** One call to each gateway, and the waits on that page.
