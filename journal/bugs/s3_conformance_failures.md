# Five deviations from S3

**Found by** the black-box check of the S3 endpoint.

**Symptom.** A listing encoded a space as `+`, and encoded the prefix of version 1, which boto3 does not decode. `aws-chunked` was stored, no checksum was returned, and a copy beyond its source got `InvalidArgument`.

**Cause.** versitygw's behavior, or outputs that the endpoint did not fill.

**Fix.** A space becomes `%20`, and that prefix stays plain unless it has `+` or `%`, so every decoder gets the same text. `aws-chunked` is removed, a write returns its verified checksums, and the copy gets `InvalidRange`. [Other deviations](../s3-endpoint.md#conformance) remain.

**Test.** `TestInput/Conformance`.

**Cost.** None.
