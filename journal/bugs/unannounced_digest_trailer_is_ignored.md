# unannounced_digest_trailer_is_ignored

**Found by** a model-run check of uploads.

**Symptom.** A chunked `PUT` with a wrong `Repr-Digest` trailer and no `Trailer` header got 201.

**Cause.** Without that header, net/http assigns a new map to the original request, and the handlers have a copy.

**Fix.** A chunked request gets an empty map before its first copy.

**Test.** `TestUploadIsCheckedBeforeItsCommit/late`.

**Cost.** None.

## Further trailers

The check also saw an unannounced `Content-MD5` trailer ignored, and a wrong `Content-Digest` trailer beside a digest suffix. Only announced names were checked, and the suffix replaced the trailer.
Both now get 400 (`TestUploadIsCheckedBeforeItsCommit/further_trailers`).

**Open.** Over HTTP/2, net/http copies only the announced fields to the request, so the shared map does not help (`TestUnannouncedTrailerOfHTTP2ReachesTheHandler`). A fix needs a change of that library.
