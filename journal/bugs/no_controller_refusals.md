# Without a controller, starts were refused beside idle disks

**Found by** a model-run check of playback.

**Symptom** 38 of 40 viewers left, and the only controller died 45 s later. A new audience then stopped at about 110 viewers, with the disks under 5% busy.

**Cause** Without a controller, a gateway multiplies its requests by the last plan's `RequestUtilization`. The planner had divided the reserve for 38 paused viewers by the requests of 2.
The ratio is also that of the busiest servers. With one viewer on 120 servers, it limited the fleet to the capacity of 12.

**Fix** The ratio leaves out that reserve, and a gateway applies it to at most 8 times the requests that it had when the plan arrived. The servers' own reports still limit the starts.

**Test** `TestReserveForPausedViewersIsNoCostOfRequests`, and `TestPlanForFewViewersDoesNotLimitALaterAudience`, which had 771 refusals.

**Cost** If the last plan used under an eighth of the capacity, nothing guards against a passing hit ratio until a controller returns, as for a gateway that never had a plan.
