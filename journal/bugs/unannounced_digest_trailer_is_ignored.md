# unannounced_digest_trailer_is_ignored

**Found by** a model-run check of uploads.

**Symptom.** A chunked `PUT` with a wrong `Repr-Digest` trailer and no `Trailer` header got 201.

**Cause.** Without that header, net/http assigns a new map to the original request, and the handlers have a copy.

**Fix.** A chunked request gets an empty map before its first copy.

**Test.** `TestUploadIsCheckedBeforeItsCommit/late`.

**Cost.** None.

**Open.** The check also saw an unannounced `Content-MD5` trailer ignored, and a wrong `Content-Digest` trailer beside a digest suffix. An unannounced trailer over HTTP/2 is untested.
