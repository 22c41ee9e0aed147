# s3_continuation_token_skips_keys

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** ListObjectsV2 omitted keys after a page that ended with a control character, and repeated one that ended with U+FFFF.

**Cause.** The token was the raw key, which XML altered.

**Fix.** The token is escaped like a URL's path.

**Test.** `TestKeysAndVideosAgree/ContinuationToken` in `test/s3`.

**Cost.** None. The token of an ordinary key is unchanged, so gateways of both releases accept it.

**What failed.** Nothing.
