# slow_recovery

**Open.** **Found by** the [outage scenarios](../outage-admission.md#results).

**Symptom.** After every process has restarted, stalls last 32 s on slow disks, where the target is 20. A CDN's refill reads each segment 1.2 times, and a doubled fleet gains capacity slowly.

**Cause.** All viewers need a window at once. The shortest windows that outlast their own round take 15 s of these disks, after 8 s for the processes and the manifests.
[slow-recovery.md](../slow-recovery.md) has that calculation, and the attempts on processes for all three symptoms.

**What failed.** Shorter first windows, simulated on seed 1 of the test's scenario. The simulator does not apply the gateways' limit on windows after an outage, so each row set its own.

| First window, and one more block every | Stall ratio from 20 s on | Refusals from 60 s on |
| --- | --- | --- |
| No limit, as in the test | 8.4% | 0 |
| **9 blocks, 12 s**, as in the gateways | 3.7% | 0 |
| 5 blocks, 3 s | 3.6% | 14 |
| 4 blocks, 5 s | 2.3% | 34 |
| 3 blocks, 3 s | 2.5% | 77 |
| 2 blocks, 2 s | 3.2% | 13 |

None comes near the target of 0.1%, and each shorter window delays the capacity's return. The other two symptoms had no further attempt.

**Test.** `TestStallsEndWithin20SecondsOfARestartOfAllServers` is expected to fail.
