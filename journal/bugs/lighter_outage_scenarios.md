# Outage scenarios had been made lighter after they failed

**Found by** a model-run review of the tests that were changed after a failure. [outage-admission.md](../outage-admission.md#harder-forms-that-failed) has the first forms.

**Fix.** Each first form is a scenario again, named `outage-NAME-hard.yaml`, with its limits unchanged. That of the slow gateway had already been restored. The lighter forms stay, because they pass and so detect regressions.

These are single runs on processes, with seed 11, and up to five on 5 cores. They precede this round's fixes of needless refusals, except where a commit is named.

| Scenario | Result | Open as |
| --- | --- | --- |
| `controller`, `crowd` | Passed without a refusal, also at `2890fd77`. The crowd had had 578 to 663. | |
| `metadata` | 26 refusals for 969 starts, and no stall | `needless_refusals` |
| `zone` | 3 refusals for 173 starts, and no stall. At `2890fd77`: 1 refusal, and 4 repairs where 5 are required. | `needless_refusals` |
| `rolling-restart`, seeds 11 and 12, `7c11a4f9` | 92 and 123 refusals for about 215 starts. One viewer stalled. | `needless_refusals` |
| `power-loss` | A stall ratio of 6.4% from 20 s after the restart, and 18 refusals from 60 s | `slow_recovery` |
| `audience-leaves` | 178 refusals for 312 starts | `known8_departed_audience` |
| `cdn-cache`, seeds 2 and 1 | Stall ratios of 0.09% and 0.15%, but 3% of the viewers stalled, and each segment was read 1.25 times | [`cdn_refill_exceeds_p4`](cdn_refill_exceeds_p4.md) |

**A false alarm.** The rolling restart first stalled for 0.42% and 0.25% with the delayed seeks, and for 0.013% without. The next runs without them stalled for 0.40% and 0.009%, and those with them for under 0.001%.
This scenario's stalls differ by a factor of 30 between runs of one build and seed.
