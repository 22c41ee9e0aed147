# nginx_anonymous_request_disables_gateways

**Found by** a model-run check of access control.

**Symptom.** One `OPTIONS /watch` with a long header for each gateway made nginx take them all for failed.

**Cause.** The gateway echoed the header, and a response header over nginx's buffer counts as a failure. Redirects of unclean paths echo the path likewise.

**Fix.** nginx answers every `OPTIONS` itself, passes only clean asset paths, and refuses request bodies.

**Test.** `TestAccess/ProxyForwarding`.

**Cost.** None.
