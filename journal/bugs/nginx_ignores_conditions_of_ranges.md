# nginx_ignores_conditions_of_ranges

**Found by** a model-run check of the clients.

**Symptom.** For a request with `Range` and `If-None-Match` or `If-Match`, nginx answered 206 where a gateway answers 304 or 412. The bytes were right.

**Cause.** nginx removes these headers from a cached request, and evaluates them itself only for status 200.

**Fix.** Such requests bypass the cache.

**Test.** `TestAccess/ProxyForwarding` in `test/operations`.

**Cost.** They need a gateway, even with `token.conf`.
