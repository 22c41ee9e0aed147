# An unsupported S3 call replaced or deleted its object

**Found by** the black-box check of the S3 endpoint.

**Symptom.** `update-object-encryption` replaced an object by the request's XML, and an append replaced it by the appended bytes. Two calls about a bucket's metadata deleted the bucket. All got 200 or 204.

**Cause.** versitygw routes a query or header that it does not know to PutObject, DeleteObject or DeleteBucket, and the endpoint refused only a short list of options.

**Fix.** Every write passes one check (`s3api/options.go`), after its signature and before its effect. It refuses each query parameter, `x-amz-` or `If-` header, range and digest that the call does not list as applied, and empty values. It covers writes with a token, presigned URLs and forms. Canned ACLs, storage classes, and what SDKs and CloudFront add unasked are still accepted.

**Test.** `TestInput/OtherOperations` calls every other operation of the AWS SDK. `TestInput/UnappliedOptions` has the headers.

**Cost.** Writes with `--sse`, grants or a website redirect, which were ignored, get `NotImplemented`.

**What failed.** A check in a middleware would have needed a second copy of the router, and would refuse before the audit knows the token.
