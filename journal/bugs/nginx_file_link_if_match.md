# nginx_file_link_if_match

**Found by** a model-run check of access control.

**Symptom.** A download that resumed with `If-Match` got a range of the next version.

**Cause.** With `proxy_cache`, nginx drops `If-Match` and evaluates it only for status 200.

**Fix.** File links forward the header and bypass the cache for it.

**Test.** `TestAccess/ProxyForwarding`.

**Cost.** None.
