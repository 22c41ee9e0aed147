# Admitted viewers stalled after changing their behavior

Fixed up to a rise of their cost by the factor 1.25, and for adaptive players [by shedding](../shedding.md) up to at least 1.5. Ten times the seeks are [covered too](#seeks-yield-to-playing-viewers). Any other larger rise stays open, because [no reserve covers all](../../docs/design.md#the-reserve).

**Found by** the overload benchmarks.

**Symptom** Viewers stalled for 6.2% of the time in `overload-frequent-switches.yaml`. With a reserve of 0.2, a crowd that began to seek every 5 minutes still stalled for 3.9%.

**Cause** Admission filled the disks at the viewers' present cost, and cannot be taken back. It also extrapolated that a crowd without seeks would stay in a small cache, and admitted three times the viewers that it otherwise would.

**Fix** `--admission-reserve` defaults to 0.2. It applies only to the limit with a paused server, since the other limit already falls as the queues grow. Every crowd is forecast as dispersed.

| Reserve; slow disks, simulated | Five times the seeks | Six times the switches |
| --- | --- | --- |
| 0, two seeds | 6.1-6.5% | 12-20% |
| 0.1, two seeds | 2.4-4.0% | 0-0.4% |
| 0.15 | 0.7% | 0.5% |
| **0.2**, two seeds | 0.1-0.7% | 0 |
| 0.25 | 0.002% | 0 |

A simulated CDN that lost its contents and cached them again caused a stall ratio of 0.007% in the next 2 minutes. One that stopped caching caused 48%. Neither was run on a real cluster.

**Test** `TestAdmittedStreamsSurviveMoreFrequentSwitches`, `TestAdmittedStreamsSurviveMoreFrequentSeeks`, `TestAdmittedCrowdSurvivesItsDispersal`. `TestAdmittedStreamsSurviveSwitchesBeyondTheReserve` is an expected failure.

**Cost** `hard-disk-library.yaml` carries 114 viewers for each disk instead of at least 137. A crowd beyond the disks' capacity needs caches for its whole video: with a twentieth of it,
`crowd-gateway-restart.yaml` refuses 2,890 of 3,240 starts instead of about 300 (simulated). That scenario now has such caches.

**What failed** Not counting readers of queued windows as departed, and leaving those windows out of the memory budget, gained nothing in the simulator: the disks lack the time.
A lower priority for streams above their admitted cost was not built, because here all streams exceed it. Until its first seek, a crowd that will disperse is identical to one that will not.

**Independent check** by a model. Two scenarios became lighter with this fix. Neither had been wrong, so both old workloads are kept. All figures are simulated.

| Old workload | Result | Kept as |
| --- | --- | --- |
| `hard-disk-kill-four` with 102 viewers for each disk, now 82 | Passes without a reserve. The default reserve refuses 473 of 782 starts, and nobody stalls. | `hard-disk-kill-four-no-reserve.yaml` |
| `crowd-gateway-restart` with caches of 280 kB, now 7 MB | 2,176 of 2,190 starts after the first 20 s are refused, and 2,154 without a reserve. Nobody stalls. | `TestCrowdWithSmallCachesIsAdmittedThroughGatewayRestart`, an expected failure of `needless_refusals` |

**Ten times the seeks**, simulated on seeds 1 to 3 before seeks yielded. A [gradual mass pause](../gradual-pauses.md) is covered.

| Reserve | Mean viewers | Stall ratio |
| --- | --- | --- |
| **0.2** | 213, 232, 231 | 7.8, 9.3, 9.6% |
| 0.35 | 184, 206, 211 | 1.1, 3.4, 4.4% |
| 0.5 | 146, 168, 175 | 0.02, 0.01, 0.03% |

## Seeks yield to playing viewers

**Cause.** A seek had the earliest deadline. Under overload it overtook viewers whose buffers were ending, and so many urgent reads defeat seek order.

**Fix.** Each gateway adds up to 10 s to a seek's deadline, and lowers the buffer that fills at once from 30 to 8 s for a minute after it. An integral controller holds the late segments at 0.5%.
The plan's shedding level limits it, so lateness with another cause than the disks delays no seek.

These are simulated, on seed 1 of `TestAdmittedStreamsSurviveSeeksBeyondTheReserve`: a seek every 30 s, with one server paused. Playing viewers exclude those who wait for a seek, and include those who stall.

| Variant | Stall ratio | Playing viewers | Seek: median, p99 |
| --- | --- | --- | --- |
| Before | 8.4% | 197 | 5.0, 11.1 s |
| A seek's window has 4 blocks; 8 blocks | 10.9%; 9.1% | 195; 197 | 4.6, 8.7 s; 4.7, 11.1 s |
| All windows have about 6; 10; 16 blocks | 8.5%; 7.5%; 34% | 198; 192; 151 | |
| Buffers fill slowly from 8 s | 7.3% | 203 | 4.0, 8.5 s |
| The gateway holds a seek for 3 s; 7 s | 6.2%; 1.9% | 195; 193 | 6.5, 14 s; 8.0, 30 s |
| The deadline is 6 s; 10 s; 16 s later | 0.9%; 0; 0 | 204; 198; 193 | 6.3, 9.9 s; 8.9, 11.4 s; 9.9, 22 s |
| 10 s by the shedding level alone, with slow filling | 0 | 202 | 8.8, 11.1 s |
| The same, as far as segments are late | 0.3% | 205 | 6.4, 12.2 s |
| **The same, except for the repetition of a request**; seeds 1 to 3 | 0.3% each | 204, 216, 216; before: 197, 210, 210 | 6.9 to 8.0, 12 s |

A stalled player with CMCD reports no buffer when it repeats a request, and the first version took that for a seek.

The shedding level alone was rejected because of five times the seeks, which buffers cover: it raised their median from 0.4 to 3.0 s for no gain. The chosen rule leaves that case unchanged.

On processes, the same workload ran once with each build, side by side and before the rule on repetitions, for 7 minutes. The stall ratio fell from 4.3% to 0.34%, and the p99 seek rose from 6.4 to 10.8 s.
245 and 223 viewers played, of 279 and 268 that were admitted. Both runs fail the scenario's limit on requests of over 10 s.

**Cost.** The disks gain little time, so part of the waiting moves from stalls to the seeks that cause it. The efficiency of the simulator's 48 random overloads is unchanged, and that of 6 on hard disks went from 0.413 to 0.407.

**Still open**, simulated on one seed:

| Change | Stall ratio before | After |
| --- | --- | --- |
| A seek every 10 s | 17% | 6.9% |
| A rendition switch every 6 s instead of 2 minutes | 19% | 21% |

A switch has no request that could wait, because its viewer is playing. The simulator lacks the gateways' [forecast of switches](../switch-forecast.md), so it probably overstates that case.
