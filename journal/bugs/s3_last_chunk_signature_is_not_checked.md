# The last signed chunk was not verified

**Found by** the black-box check of the S3 endpoint.

**Symptom.** An `aws-chunked` body whose data was changed, and which ended before its final chunk, got 200.

**Cause.** versitygw verifies a chunk when it parses the next header, and also accepts the end of its input.

**Fix.** Its input has no regular end any more (`signedChunks`), so only a verified final chunk ends the body. The decoded size is checked separately.

**Test.** `TestInput/SignedChunks`.

**Cost.** None.

**What failed.** Requiring the whole `Content-Length` is not enough, because clients need not sign it. Nor is a check of the last bytes, which data can imitate.
