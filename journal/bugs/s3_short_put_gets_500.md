# A short S3 body got 500

**Found by** the black-box check of the S3 endpoint.

**Symptom.** 50 of 100 bytes got 500 instead of 400.

**Cause.** fasthttp reads the first 8 KiB before the handler, and versitygw maps its errors to 500. fiber also runs the middlewares for a request that it could not read.

**Fix.** The endpoint answers such requests itself, with `IncompleteBody` or another 400, and runs no middleware.

**Test.** `TestInput/UnreadableRequests`.

**Cost.** None.
