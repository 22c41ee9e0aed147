# nginx_exposes_api

**Found by** a model-run check of access control.

**Symptom.** `/v1/zones/..%2F..%2Fplay%2Fx%2Fy/maintenance` reached the API through nginx.

**Cause.** Locations match the normalized URI, and `proxy_pass` sends the raw one.

**Fix.** The raw URI must itself be a playback path, the player page or an asset.

**Test.** `TestAccess/AmbiguousPaths`.

**Cost.** None.
