# A commit hid an encoder's failed writes

**Found by** the black-box check of the S3 endpoint.

**Symptom.** ffmpeg encoded a committed video again during an outage of 65 s. One PUT failed, and the commit published both encodings mixed.

**Cause.** The failure was only logged, and the commit took the missing key from the earlier version.

**Fix.** The loss is stored in the prefix's log, and the commit gets 409 until the key is written, deleted or discarded ([s3-encoder-writes](../s3-encoder-writes.md)). An outage of metadata for 70 s, with the commit on another gateway, gave that 409 too.

**Test.** `TestEncoders/LostWrite`, `/WritesThatNeverArrive` and `/KilledGateway`. `/SeenFailure` checks that other failures block nothing.

**Cost.** See that page. A failed write with a token is answered 0.1 s later.

**Open.** If the only gateway that has seen an encoding is down, the commit returns the earlier version, unmixed (`TestEncoders/KilledGateway/BeforeItsRestart`). A record in the catalog would narrow that, but cannot be written in an outage of metadata, or for a request that a proxy drops.
