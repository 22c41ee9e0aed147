# nginx_serves_expired_file_link

**Found by** a model-run check of the nginx example.

**Symptom** nginx served a file link for 7 s after its expiry, and browsers could keep it for 300 s.

**Cause** `Cache-Control` was a constant.

**Fix** Both lifetimes are at most the link's remaining whole seconds. In its last second a link gets no 304, so that a cache cannot apply the stored lifetime again.

**Test** `TestFileLinkIsNotCachedBeyondExpiry` in `internal/gateway/playback`.

**Cost** None. A hit of nginx repeats the stored `max-age`, so a browser can still keep its own copy for up to 300 s after the expiry.

**What failed** Nothing.
