# redirect_turns_writes_into_reads

**Found by** a model-run check of clients.

**Symptom.** Behind a 301 or 302, `delete`, `purge` and `node drain` reported success and did nothing.

**Cause.** `net/http` repeats a write as a `GET` after these statuses.

**Fix.** A write follows only a redirect that keeps its method and path, also with the caller's `HTTPClient`. The error names the target.

**Test.** `TestRedirectChangesNeitherMethodNorPathOfAWrite`.

**Cost.** None.
