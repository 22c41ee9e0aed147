# shared_connection_stalls_test_viewers

**Found by** model-run repetitions of `TestAllFeatures` with the race detector on 3 busy cores.

**Symptom.** Two runs failed with stall ratios of 2.8% and 1.03%. All late segments came from the gateway that serves HTTP/2.

**Cause.** The test's clients shared one HTTP/2 connection, which the test process read too slowly without CPU time. In other runs, its socket had 2 to 5 MB of unread data.
Every response waited behind other clients' downloads: the gateway logged a delete after 1.1 s, and its client got the answer after 9.3 s.

**Fix.** Requests with a playback deadline have their own connections. The limit, the seeds and the requests are unchanged.

**Test.** `TestAllFeatures` itself. No test provokes the delay, which depends on speed.

**Cost.** No deadline covers a segment that shares its connection with downloads.

**What failed.** Not built: excusing stalls during a shortage of CPU time would weaken the check.
The other requests still share a connection. Beside two other runs on the same 3 cores, a run with the fix had no stall, but two uploads timed out and one segment without a deadline failed on that gateway.
