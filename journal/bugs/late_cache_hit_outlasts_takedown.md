# A file link's late cache hit outlasts a takedown's 10 s

**Found by** a model-run check of the fix for [cold_gateways_end_open_response](cold_gateways_end_open_response.md). It also shows without that fix.

**Symptom.** nginx began a public file's response from its cache about 7 s after the delete. It ended it 10.6 to 11.4 s after the delete if all gateways were dead, and after 12.5 s if they were paused.
With running gateways, it took 8.8 to 9.3 s.

**Cause.** `takedown.js` counts the start of a response as a successful check. No gateway takes part in a file link's hit, whose entry can be 8 s old.

**Fix.** A gateway sends `X-Accel-Expires: 1`, so nginx revalidates an entry after at most 2 s, and the watch counts a hit as that old.

**Test.** `test/repro/late_cache_hit_outlasts_takedown.py` now begins a response every 0.25 s for as long as nginx has hits. The last ended 13.4 s after the delete before the fix, and 4.4 s after it with the fix.

**Cost.** A popular link is revalidated every 1 to 2 s instead of every 8 to 9 s.

**Rejected.** Counting every hit as 8 s old would end valid responses at their first failed check. Authorizing every hit would cost two catalog reads for each view of a poster.
