# Starts are refused although the cluster could serve them

Open for a burst after a shortage of CPU time, and for a crowd whose video exceeds the caches. The [outage scenarios](../outage-admission.md#results) measure a rolling restart and a crowd's beginning.

**Found by** benchmark trials whose processors other jobs took.

**Symptom.** After each shortage of CPU time, nearly all starts were refused for about 5 minutes beside half-idle disks.

**Cause.** Probably the [reserve for paused viewers](known8_departed_audience.md), the only state of admission that lasts 5 minutes. Starved streams fall silent. They were charged at the load measured
during their silence, and credited at the normal one when they returned, so the difference stayed reserved. A unit test shows that. The original trials were not repeated.

**Fix.** The reserve counts viewers, at their load before the silence. In one trial afterwards, with a shortage that delayed segments by up to 6 s, the refusals ended before the delays did.

A second cause showed in a log of the planner: while a gateway is slow, its streams count on other gateways too, and their return looked like a burst of pauses. That kept up to 0.19 of the capacity. Such duplicates are now counted.

**Test.** `TestStreamsThatReturnToOneGatewayHaveNotPaused` and `TestReserveIsIndependentOfTheLoadMeasuredDuringSilence`. `TestRefusalsEndWithAShortageOfCPUTime` is expected to fail.

**Cost.** None.

**What failed.** Wrong guess: that the gateway's own limit recovers too slowly. Each start fills a buffer, which proves more throughput, so 10 starts a second all succeed from 5 s after the shortage
(`TestStartsThatFillBuffersRaiseTheLimitAfterAShortageOfCPUTime`). The expected failure offers 100 starts in one instant beside 80 viewers. A gateway that has regained only a little CPU time has
no backlog either, and admitting them there would stall its viewers.
