# recreated_bucket_refuses_put

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** For 1 s after a bucket was created again with other rules, valid PUTs got 503.

**Cause.** A pack failed if the rules differed from the assumed ones.

**Fix.** It fails only if a key's directory differs, and the PUT is then stored under the new rules.

**Test.** `TestPutFollowsAChangeOfItsBucketOnAnotherGateway` in `test/s3`.

**Cost.** None.

**What failed.** Nothing.
