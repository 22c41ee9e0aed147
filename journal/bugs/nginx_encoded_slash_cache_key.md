# nginx_encoded_slash_cache_key

**Found by** a model-run check of access control.

**Symptom.** A request for `TOKEN%2Flow/0.ts` stored `low/0.ts` under the cache key of `0.ts` for all viewers, and the same trick read hidden files from the cache.

**Cause.** nginx cut the raw URI at slashes, and the gateway the decoded path.

**Fix.** `checkUnambiguous` refuses an escaped slash before the resource, and `..` segments, in playback and in authorization, which protects any CDN. nginx's key also matches only a token without escapes, which protects it in front of v0.6.0.

**Test.** `TestAccess/AmbiguousPaths`.

**Cost.** Install the new `vodstore.conf`.

**What failed.** The proposal to split `EscapedPath()` is unsafe: it discards `RawPath` if any byte of it lacks an escape, and then shows no `%2F`.
