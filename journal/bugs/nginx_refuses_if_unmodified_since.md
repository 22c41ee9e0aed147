# nginx_refuses_if_unmodified_since

**Found by** a model-run comparison of nginx with a gateway.

**Symptom.** nginx answered 412 to a request for a segment or a file link with `If-Unmodified-Since`, even for a date in the future. A gateway answered 200.

**Cause.** These responses have no `Last-Modified`. nginx then fails the condition for a cacheable response, instead of ignoring it.

**Fix.** The configuration turns the cache off for such a request.

**Test.** `TestAccess/ProxyForwarding`.

**Cost.** A gateway serves each of these requests.

**What remains.** nginx answers 416 to `bytes=1-9` of an empty file, for which a gateway ignores the range. Both answers are valid.
