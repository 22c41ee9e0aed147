# nginx_serves_expired_file_link

**Found by** a model-run check of the nginx example.

**Symptom** nginx served a file link for 7 s after its expiry, and browsers could keep it for 300 s.

**Cause** `Cache-Control` was a constant.

**Fix** Both lifetimes are at most the link's remaining whole seconds. In its last second a link gets no 304, so that a cache cannot apply the stored lifetime again.
nginx also lowers both in each response, by the expiry in the token.

**Test** `TestFileLinkIsNotCachedBeyondExpiry` in `internal/gateway/playback`, and `TestProxyAppliesLifetimes/BrowserCache` in `test/cluster`.

**Cost** None.

**What failed** The gateway's limit alone: a hit of nginx repeated the stored `max-age`, so a browser could keep its copy for up to 300 s after the expiry.
