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

**A second model-run check** found no fault of the gateway. With the whole test on one core, the test process had a median of 1.7 MB unread on its busiest connection, and the gateway at most 437 bytes.
In the run with the timeouts, segments from that gateway took a median of 2.5 s on the shared connection and 0.48 s on the viewers' own, as with HTTP/1.1.
An upload advances by one flow control window of 1 MiB in each such round trip, which explains why two of 15 MB exceeded 45 s. They can still do so. On 5 cores, the slowest successful upload took 5.5 s.
For the failed segment, see `checker_rejects_aborted_responses.md`.
