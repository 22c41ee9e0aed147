# SIGTERM failed the S3 writes in progress

**Found by** the black-box check of last round's fixes.

**Symptom.** A `PUT` that ended 0.3 s after SIGTERM got 503, while an upload through `/v1/` got 201.

**Cause.** S3 calls and the writer of packs used the context that the signal ends.

**Fix.** Both outlast the signal, and the port shuts down through `node.RunHTTPServer`, with the main port's 5 s.

**Test.** `TestGuards/Shutdown`.

**Cost.** None.
