# Starts are refused although the cluster could serve them

Open for a crowd whose video exceeds the caches, and for fast restarts of storage nodes. The [outage scenarios](../outage-admission.md#results) measure a rolling restart and a crowd's beginning.

**Found by** benchmark trials whose processors other jobs took.

**Symptom.** After each shortage of CPU time, nearly all starts were refused for about 5 minutes beside half-idle disks.

**Cause.** Probably the [reserve for paused viewers](known8_departed_audience.md), the only state of admission that lasts 5 minutes. Starved streams fall silent. They were charged at the load measured
during their silence, and credited at the normal one when they returned, so the difference stayed reserved. A unit test shows that. The original trials were not repeated.

**Fix.** The reserve counts viewers, at their load before the silence. In one trial afterwards, with a shortage that delayed segments by up to 6 s, the refusals ended before the delays did.

A second cause showed in a log of the planner: while a gateway is slow, its streams count on other gateways too, and their return looked like a burst of pauses. That kept up to 0.19 of the capacity. Such duplicates are now counted.

**Test.** `TestStreamsThatReturnToOneGatewayHaveNotPaused` and `TestReserveIsIndependentOfTheLoadMeasuredDuringSilence`. `TestRefusalsEndWithAShortageOfCPUTime` covers a slowdown by more than half.

**Cost.** None.

**What failed.** Wrong guess: that the gateway's own limit recovers too slowly. Each start fills a buffer, which proves more throughput, so 10 starts a second all succeed from 5 s after the shortage
(`TestStartsThatFillBuffersRaiseTheLimitAfterAShortageOfCPUTime`). That holds only once a first start is admitted.

## A gateway that was slowed by less than half

**Cause.** Its limit is 92% of what it delivered while saturated. Its own viewers exceed that, so it refused every start, and only starts prove more throughput. Unless viewers left, that lasted for up to 42 s, by calculation.

**Fix.** If fewer than a tenth of the last 3 s of samples had 4 waiting tasks or a wake-up delay of 5 ms, the gateway counts as at most 85% utilized. That admits 8% more viewers from about 7 s after the shortage, and their buffers prove the rest.
A gateway at its true limit that is mistaken for idle reaches 99.6% of its capacity.

**Test.** `TestLimitEndsOnceNoWorkWaits`: 100 of 100 starts were refused before, and none now. With a lasting delay of 20 ms, all are still refused.
`overload-gateway.yaml`, shortened to 3 minutes and 6 videos, passed without a stall before and after, with 133 and 70 refusals. Those runs had different, shared cores, so the difference proves nothing. The end of a shortage has not run on processes.

**Rejected.** The share of CPU time that the process gets, from `schedstat`: below a quota, a process never waits, so a lasting quota would seem to have ended.

## A crowd whose video exceeds the caches

Seeks now [yield to playing viewers](viewers_change_behavior.md#seeks-yield-to-playing-viewers), so the forecast might have been able to trust a crowd's present hit ratio. It cannot. Simulated, for videos with over 50 viewers:

| Share of the dispersal's cost that is reserved | The crowd stays together: refusals of 2,190 | It begins to seek every minute: stall ratio |
| --- | --- | --- |
| **All** | 2,155 | Under 1% |
| Half | 2,109 | 0.009% |
| A fifth | 1,928 | 6.2% |
| None | 0 | 20% |

The two crowds send the same requests until the first seek. Half gains almost no starts, and was not kept.

**Test.** `TestCrowdWithSmallCachesIsAdmittedThroughGatewayRestart` is expected to fail.

## Restarts of storage nodes

```sh
vodstore bench scenarios/outage-rolling-restart.yaml --seed 2 --set '{duration: 140s, faults: [{at: 5s, duration: 120s, action: restart, target: all}]}'
```

With one restart every 5 s, that refused 61 of 233 starts, and nobody stalled. The disks were not idle: they were 0.89 to 0.97 busy, and segments took up to 21 s. Half as many bytes as were played were read and never delivered.

**Test.** `TestStartsAreAdmittedThroughFastRestartsOfStorageNodes` is expected to fail. A simulated restart now discards the server's windows.
Seeds 1 to 3 then refused 37, 89 and 0 starts at that pace, and none without restarts. The test has seed 2, like the run above.

No change was built. Shorter windows lose less, but by calculation 8 blocks cost 174 ms for each segment at that pace, where 16 cost 159. Only [windows that survive a restart](../slow-recovery.md#a-rolling-restart) would remove the reads.
