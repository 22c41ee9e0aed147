# nginx_cuts_paused_preview

**Found by** a model-run check of the clients.

**Symptom** nginx ended a preview's segment after 4.1 of 12.6 MB if the viewer stopped reading for 12 s.

**Cause** `takedown.js` takes an idle miss that is not in the cache for a truncated one. A response with `no-store`, such as a preview or a title's public file, never gets there.

**Fix** It watches no such miss. nginx reads it no faster than it sends it, so the gateway ends it at a takedown, as for a large one.

**Test** `TestProxyEndsOnlyTruncatedResponsesOfAStoredVideo` pauses within two previews, and deletes one of them.

**Cost** None. Previews need no more checks.
