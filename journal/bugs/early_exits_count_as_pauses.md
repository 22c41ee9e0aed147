# A new audience's early exits keep capacity for 5 minutes

**Found by** a check of speed on unfamiliar traffic, in which admission blamed "viewers who have paused or left" although no player paused.

**Symptom.** 1,650 viewers arrived within 15 s, and 70% of them left after a mean of 30 s. The planner then kept 10.5% of the disks' capacity for paused viewers.
In that trial the admission reserve covered it, so only the credit for early exits fell. Beyond about 13% it refuses starts. With a ramp of 60 s, it kept nothing.

**Cause.** Departures are a burst above twice their usual rate, which is at least one for each stream in 300 s. A new audience, or a new leader, has no usual rate yet, and these viewers left at four times that minimum.

**Fix.** For the streams that are neither settled nor part of the usual audience, the minimum is one departure in 75 s.

**Test.** `TestEarlyExitsOfANewAudienceKeepNoCapacity` counted 540 of 2,000 viewers as paused before the fix. `outage-audience-pauses.yaml` still passes without a stall.

**Cost.** In an audience's first minute, pauses of under 2.7% of it each second count as exits, and only the reserve covers their return.

**What failed.** The reported 90% of refusals did not recur in the trials with enough CPU time.
