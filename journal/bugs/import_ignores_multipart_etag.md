# import_ignores_multipart_etag

**Found by** the black-box check of the clients and connectors.

**Symptom** A bit that changed in transit was stored if the object had a multipart ETag and no checksum.

**Cause** Only the ETag of a single `PUT` was verified.

**Fix** The ETag is computed from the parts' sizes, which the server tells or which are guessed from common tools. After a mismatch, two downloads must be equal.

**Test** `TestMultipartEntityTagIsVerified`.

**Cost** One `HEAD` and an MD5 pass for each such object, and a second download if its ETag is opaque or its parts are unknown. Damage that repeats identically cannot be told from an opaque ETag.
