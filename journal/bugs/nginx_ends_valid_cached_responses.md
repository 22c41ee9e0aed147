# nginx ended cached responses of videos that were not deleted

**Found by** a model-run check of the fix for [cached_response_outlasts_delete](cached_response_outlasts_delete.md). No release had it.

**Symptom.** With `token.conf` and no gateway, a viewer at 2.7 Mbit/s received 0.8 to 1.7 MB of a cached segment of 2.5 MB. A pause of 20 s within a miss ended it too, although a gateway allows 60 s.

**Cause.** The repeated check did not fall back to the token. Any idle miss counted as one that its gateway had truncated.

**Fix.** The check falls back as the first one does. After 8 s without progress, a stream's miss ends only if it is not in the cache.

**Test.** `TestProxyEndsOnlyTruncatedResponsesOfAStoredVideo`.

**Cost.** A link's disks may be slow, so its truncated miss stays open for 80 s unless a check fails. With `token.conf`, two silent gateways suffice for one fallback.

**What failed.** njs gives a subrequest with its own script no access to its parent, so it cannot see the truncation itself.
