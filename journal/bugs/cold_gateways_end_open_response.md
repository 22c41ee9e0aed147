# cold_gateways_end_open_response

**Found by** a model-run check of the fix for `slow_manifest_keeps_open_key_response`, which caused it.

**Symptom.** nginx ended a cached public file's response after 8 of 15 MB, without a takedown. Three gateways had restarted, and each needed 0.9 s to read the playlists. A retry completed, as did the response with one gateway.

**Cause.** A gateway answers a check with 503 after 750 ms, and continues the read for the next check. But `/check-link` uses round robin, so the next check reaches another gateway, which starts its own read. nginx ends the response after the second 503.

**Fix.** None yet. A pattern that is the file's exact path avoids the read.

**Test.** `test/repro/leads/cold_gateways_end_open_response.py`, which is expected to fail.
