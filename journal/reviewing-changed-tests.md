# Reviewing the changed tests

A model that had written none of these changes read each edit of an existing test, script or scenario from `3335afd0` to `4cea9023`, and the earlier ones since `bf122835` that were listed as unreviewed.
It asked whether the test is as strict as before, or follows an intended change of the behavior. Where a mutant was cheap, it ran one.

## Made strict

| Test | What was lost | Repair |
| --- | --- | --- |
| `TestTrafficOverridesTheOperatorsSharesAndThePrior` | Audio's new ranking had failed the bound on its 100th segment, which was moved to the 30th. That holds by 0.006%, and also with the former ranking. | It also requires the 100th segment's gain, 0.75 of the first video segment's. The former ranking fails. |
| `TestFillResumesSoonAfterTheLastRestoration` | Unlike the test that it replaced, it had no waiting repair. A mutant that counts one as running survived. | A repair waits again, and the mutant fails. |
| `TestOnlyConcurrentRepairsAndDrainsThrottleAFill` | The test of preemption went with that mechanism, and no Go test covered the flag that replaced it. | It checks `PullRequest.IsRestoration`. Only the scripts cover the node's use of it. |
| `TestRetriesProlongAShortOverloadByAtMostItsLength` | It was not edited, but the later pause at subsiding attempts ended its lending first. It passed with the lease of 5 minutes that it was written to reject. | It checks the lease. |
| `TestFullTableKeepsRecentVersionsInsteadOfFrequentOnes` | Its rewrite required 12 of 16 versions instead of 70 of 80. | It requires all 13 that fit. |
| `TestStandbyServesNoVersionThatWasPurgedAfterItsExpiry` | Its purge was removed, because that now leaves a record. | It runs with and without the purge. |

## Kept, although they check something else

| Test | Verdict |
| --- | --- |
| `TestSlowGatewayPassesStartsToAPeer` | The assertions and the throttling are the same, and the warm-up cannot satisfy them. It does not cover a gateway that is throttled before it has recognized the balancer. |
| `TestTakedownsHoldOnEveryPath` | A pass must now begin within 20 s, instead of ending within 30 s. That is stricter for a pass under 10 s, and laxer for a longer one. The promised 10 s are checked by `test/cluster` and the histories. |
| `TestViewedVideosGoFirstAndRunOnBusyDisks` | Its replacement checks the order and the full queue. The separate limit for viewed videos is gone, and `TestFillKeepsMostOfItsTasksOnBusyDisks` checks what replaced it. |
| `TestNewPlannerLendsOnlyTheExcessOfAnAudienceThatItFinds` | It starts with an overload of 600 s, which no new planner has. It still fails without `discoverySeconds`. |
| `TestRequestsBeyondOneViewersRateAreLast` | It expects 61 grants instead of 80 for streams that jump, since an excess jump now suspends the rate. Both bounds and the scrubbing viewer remain. |
| `TestViewersGatewayReadsTheBytes` | It took over the test of excess requests, with 160 instead of 300. Neither form asserts that one exceeded the rate, and none does if they take over about 50 s. |
| `TestSharedStarvationEndsWithTheFirstComparison` | Its round trip is 1 ms shorter, because it equaled `isolationTimeout` and either timer could fire first. The assertions are the same. |
| `TestSizingIsNearTheCapacitiesOfTheDefaultSettings` | The expected failure for clips became an assertion by [a new measurement](bugs/plan_clips.md), not by a change of the product. That is one trial, which missed the limit on the generator's lag. |
| `TestSecretsAndAuditLog` | It expects the documented 503 and its cause instead of 403. |
| `TestEncoders/.../OverAnUncommittedEncoding` | The former expected failure had two equal encodings, so its commit was correct. The new one drops each file of a different encoding. |
| `repeated_restore_misses_purge_or_delete.py` | It accepts 404 only for the undelete of the video whose one version is purged, and checks every link as before. |
| `scenarios/new-cluster-*.yaml` | The overload has the same arrivals and memory, but begins with 88 viewers a disk instead of 220, so its times are not comparable with [the earlier ones](replica-build-rate.md#measurements). The daily cycle has 2.2 times the memory, and lasts 800 s instead of 30 minutes. |

All other changes add checks, turn an expected failure into an assertion, wait until a `SIGSTOP` has taken effect, or follow a signature.

## A second review

Another model, which had written none of them, read five changes that had followed a failure.

| Test | Verdict | Repair |
| --- | --- | --- |
| `TestSharedStarvationEndsWithTheFirstComparison` | Laxer. Its round trip followed `isolationTimeout`, so it passed with a timeout of 1.2 s. | The round trip is 1,999 ms, and that mutant fails. |
| `TestTakedownsHoldOnEveryPath` | Laxer. A forbidden link could play until the end of a long second pass. | A case that fails is repeated at once, and must pass within 20 s of the start. A whole pass without an error must follow. A case that a slow first pass reaches late still has no bound. |
| `TestViewersGatewayReadsTheBytes` | It passed without any excess request. | Both senders must relay a segment, which the owner delegates unless it is excess. A mutant without excess requests fails. |
| `test/bench/gateway_sizing.py` | Laxer. Its 12 rereads could be of any video at any time. The large videos' rereads are the intended eviction of idle versions. | It allows them only during the large segments. The recorded run meets that; the script has not run again. |
| `ReservePorts` | As strict. It selects ports, and no assertion depends on them. | |

It also read the edits of existing tests since `456c904e`, and ran no mutant for them.

| Test | Verdict |
| --- | --- |
| `TestPurgeOfExpiredVersionsLogsEachVersion` | It expects the same entries in `PurgesAfterExpiry`, an intended change, and none in `Changes`. |
| `TestWriteWaitsForTheFirstRequestOfEveryEarlierConnection` | Both former cases remain, for a connection that is being read. |
| `TestEncoders/RunAfterAPipeline` | The expected failure became an assertion for a pipeline that the test holds back. The remainder has an expected failure with a paused gateway. |
| `TestEncoders`, the deletes of a file that a paused gateway has not read | Two new assertions, for an absent video and an absent key, became expected failures again. That is laxer, and both bugs are listed. |
| `TestRetiredCopyThatARecordNamesIsKept` | Its retirement has a commit order, because one without now aborts the upload. The assertions are the same. |
| `TestSnapshotOfManyVersionsWithManyPatternsFitsARequest` | This expected failure became tests of whole mirror runs, and a narrower expected failure. |

All other edits add checks, turn an expected failure into an assertion, or follow a signature.
