# nginx_cuts_open_segment

**Found by** a model-run check of the nginx example.

**Symptom** nginx ends a cached segment that is open when its stream's token expires, after `--stream-lifetime`. A gateway completes it. Both refuse the stream's next request.

**Cause** The check for takedowns repeats `/play-authorization`, whose 403 does not distinguish an expiry from a takedown.

**Fix** The check calls `/play-authorization/open`, which ignores the expiry, also at the stream's owner and in `token.js`.

**Test** `TestProxyAppliesLifetimes/OpenSegment` in `test/cluster` failed before.

**What failed** Rejected without a trial: `Vodstore-Open-Response` on `/play-authorization`, because deployed proxies forward a viewer's headers there, so that an expired token would get cached segments;
and ignoring 403 after the expiry, which would miss a takedown.
