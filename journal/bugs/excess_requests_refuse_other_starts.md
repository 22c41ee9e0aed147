# A few shared streams got the other starts refused

**Found by** a model-run tester of the limits.

**Symptom.** 16 clients on each of 8 stream URLs requested random segments. For 55 s nearly all other starts were refused: 40 of 90, on 12 slow emulated disks without another viewer.

**Causes.**

- A stream's rate was metered in media time. It allowed 60 urgent seeks at once and then 2 a second, each with a window of about 15 segments.
- Excess reads ran last, but as foreground work. They counted in the backlogs by which starts are refused, and after 2.5 s of waiting they overtook viewers.

**Fix.**

- Excess reads have the class of downloads. Gateways no longer report them, because the planner compares reports with the foreground time.
- Beside 6 loading requests of its stream, a seek reads nothing ahead. After 30 such seeks, all but one in 4 s are excess.
- An excess request that continues no track suspends the stream's rate for 2 s.
- After 10 seeks, only one in 4 s reads ahead. The next request in order opens the window.

| Refused of 90 starts, one run each | 8 URLs | 20 URLs |
| --- | --- | --- |
| Before | 40 | Not run |
| With all rules | 0 | 16, in the first 10 s, while the disks still read the streams' bursts |

**What failed.** Rules on the rate alone. The clients wait for their responses, so on saturated disks 20 streams stay under 2 requests a second and never count as excess. 45 of the first 46 starts were refused.
Charging a seek more tokens was not tried, because one viewer who scrubs at 2 seeks a second must stay urgent.

**Bugs of the fix.**

- For 28 minutes on the main branch, every excess read failed with 503: it had no deadline, from which its timeout was derived. The script passed, because it did not check the shared streams' clients. It does now. Another model found this.
- [aborted_seeks_make_last_seek_excess](aborted_seeks_make_last_seek_excess.md).

**Test.** The script, a case of `TestViewersGatewayReadsTheBytes`, `TestSeekBesideManyLoadingRequestsIsExcess`, `TestExcessReadsAreNoForegroundWork`, `TestExcessReadsAreNotReported`, `TestFrequentSeeksOpenFewWindows` and `TestRateReturnsSoonAfterExcessSeeks`.

**Cost.** Excess requests share the downloads' disk time, and are not hedged. On saturated disks that is 2%, so the clients of a shared URL wait longer than before. In the script they get about 7 to 10 segments a second while replicas are built, and 27 otherwise. With 20 URLs, 36 of 727 requests then took over a minute. A frequent seek after which the viewer stays takes one more operation.
