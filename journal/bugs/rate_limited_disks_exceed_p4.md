# A surge on rate-limited disks stalled the admitted viewers

**Partly open.** All figures are simulated; nothing was run on processes or on cloud volumes.

**Found by** a model that ran the simulator's random overloads with `-cases 300`. CI runs one case with such disks.

**Symptom.** The disks allow 6 operations and 20 MB a second, with a burst of 2 s. After a surge, with one server paused, 5 of 30 cases stalled for over 1% before this round's changes, the worst for 49%.

**Causes.**

- A limit counted only after two backlogs. After the first, the disks looked 10 times as fast again, and the surge was admitted on that.
- The model came from the last backlog. One under the limit on operations showed 6 ms for each MB instead of 50, so admission then passed the limit on bytes.

**Fix.** One backlog counts for 2 minutes, unless the disk then does 1.5 times the work that the limit allows. The highest throughput of the backlogs that were mostly transfer bounds the time for each byte, for 10 minutes.

| Variant | Cases | Over 1%; worst | Mean efficiency |
| --- | --- | --- | --- |
| Before | Seeds 5 to 179, in steps of 6 | 7 of 30; 50% | 0.68 |
| Only the time for each byte | The same | 3; 54% | 0.62 |
| Only one backlog, for 60 s | The same | 1; 2.1% | 0.65 |
| That, with the bytes only in the reported utilization | The same | 2; 5.0% | 0.65 |
| Both, for 60 s | The same | 0 | 0.55 |
| Before | Seeds 185 to 479 | 7 of 50; 46% | 0.67 |
| Both, for 30 s | The same | 4; 40% | 0.56 |
| Both, for 2 minutes, with three quarters of the time for each byte | The same | 2; 4.7% | 0.56 |
| **Both, for 2 minutes** | The same | 1; 2.0% | 0.54 |

The 2 minutes were chosen on those 50 cases, whose surges last one. Without the refutation by later work, a backlog of hiccups on an ordinary disk passed for a limit, and `TestSlowdownsAndHiccupsAreNoRateLimit` failed.

**Wrong guess.** Two failing cases seemed to come from the [delayed seeks](viewers_change_behavior.md#seeks-yield-to-playing-viewers). Their queues had reached 10 s before any seek was delayed. Any change reshuffles which seeds fail.

**Test.** `TestFirstBacklogCountsAsALimitForTwoMinutes` and `TestLimitOnOperationsDoesNotMakeBytesFree`. `TestAdmittedStreamsSurviveASurgeOnRateLimitedDisks` is an expected failure.

**Cost.** Disks that reach both limits carry 19% fewer viewers, because the model adds the two times. An ordinary disk can count as slow for 2 minutes after a slowdown. The simulator's other cases did not change.

**Still open.** A limit that has never applied is invisible, and so is one that applied once over 2 minutes ago.
