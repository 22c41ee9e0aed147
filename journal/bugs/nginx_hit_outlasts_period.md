# nginx_hit_outlasts_period

**Found by** the black-box check of the importer and the proxy.

**Symptom.** After a period was set, nginx still answered hits with `max-age=86400`, so a purged CDN in front of it could keep a segment beyond the end.

**Cause.** nginx repeats the stored header, and its script corrected that only for file links.

**Fix.** The authorization that precedes each hit returns [the end of the period](relayed_response_outlasts_period.md), and the script limits `max-age` to it.

**Test.** `TestPeriodEndsWhereNoRecordIsRead/CachedResponse`, which fails without the header.

**Cost.** Sites must install the new `vodstore.conf` and `takedown.js`. The limit uses the proxy's clock.
