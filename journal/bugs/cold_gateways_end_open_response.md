# cold_gateways_end_open_response

**Found by** a model-run check of the fix for `slow_manifest_keeps_open_key_response`, which caused it.

**Symptom.** nginx ended a cached public file's response after 8 of 15 MB, without a takedown. Three gateways had restarted, and each needed 0.9 s to read the playlists. A retry completed, as did the response with one gateway.

**Cause.** A gateway answers a check with 503 after 750 ms, and continues the read for the next check. But `/check-link` used round robin, so the next check reached another gateway, which started its own read. nginx ends the response after the second 503.

**Fix.** A link's checks select their gateway by a hash of the viewer's connection. A failed check is repeated at once with round robin, and after two failed checks all use round robin.
As before, no check starts over 5.5 s after the last successful one if one has failed since. `/authorize-anywhere` has no key, and keeps round robin.

**Tests.** `TestProxySendsALinksChecksToOneGateway`, and `cold_gateways_end_open_response.py` and `failing_gateway_ends_open_response.py` in `test/repro`. These scripts depend on nginx's timers, so CI does not run them.

**Cost.** One more request for each failed check. A first read of over about 2.7 s can still end a response, as with one gateway.

**What failed.** `hash $request_uri consistent` sent all checks of a popular file to one gateway, and ended its responses if that gateway kept answering 503.
A key that was never dropped also ended responses then, because round robin can select the failing gateway for the repetition. So did repeating only the first failed check.
