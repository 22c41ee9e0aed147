# S3 signatures were checked by the wall clock

**Found by** the black-box check of last round's fixes.

**Symptom.** A gateway whose clock was 20 minutes off refused every signed request. One that was 2 minutes behind accepted an expired URL.

**Cause.** versitygw reads the wall clock, and has no option for another.

**Fix.** While the wall clock is over 1 s from the cluster's time, the endpoint checks the dates itself, verifies the signature with versitygw's functions, and marks the request as authenticated (`s3api/cluster_time.go`). A form's expiry is checked in `GetBucketAcl`, the only call between versitygw's check of its signature and that of its policy, and is then replaced by a distant one.

**Test.** `TestSignaturesAreValidByTheClusterTime`, `TestFormIsValidUntilItsExpiryByTheClusterTime`.

Only a form's greatest age, 7 days, is still measured by the wall clock. Responses have no `Date`, which would be the wall clock's ([s3_date_header_misleads_sdk](s3_date_header_misleads_sdk.md)).

**Cost.** A second path for signatures, which runs only with a wrong clock.

**What failed.** A middleware added through versitygw's option runs before the one that resets the account.
