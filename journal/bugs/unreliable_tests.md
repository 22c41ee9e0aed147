# unreliable_tests

Open: on saturated cores, a repair or a rebalance can miss its test's limit. The cases below are fixed, and were faults of the tests.
See also [unreliable_controller_tests](unreliable_controller_tests.md).

## Failures on 2 cores

**Partly fixed.** At `e64555e5`, `go test ./...` on 2 cores failed four tests, and six packages had no result. `TestSlowGatewayPassesStartsToAPeer` [sent too few requests](unreliable_process_tests.md).

**Cause.** An idle cluster takes about a third of a core, mostly in its metadata members. `go test` runs two packages with two tests each, and a test has up to three clusters, so nine were running at once on two pairs of cores.
Parallel subtests also queue behind all other parallel tests, while their parent's cluster idles. `test/operations` had five such clusters, and most of its subtests had not begun after 12 minutes.

**Fix.** Without `-parallel`, a test waits in `ReservePorts` while as many port blocks as cores are reserved, by any process. One test of each package always runs, because the package's timeout includes its waits.
On fewer than 8 cores, a test whose subtests share a cluster runs before the parallel ones. `.ci/run` passes `-parallel`, so it is unaffected. `TestLimiterDelaysTestsWithoutAnIdleCore` covers the waiting.

The packages of `test/` then ran once, two at a time on each of two pairs of cores, on the product code of `456c904e`. Builds and other short runs shared those cores. The command has not run as a whole.

| Package | Result |
| --- | --- |
| `recovery`, `cluster`, `faults`, `metadata` | Passed in 24, 22, 18 and 14 minutes |
| `player`, `operations`, `maintenance` | Passed in 15, 9 and 8 minutes |
| `installation`, `bench`, `storeddata`, `model`, `overload` | Passed in under 5 minutes each |
| `site` | Two tests failed, and the run was ended after 21 minutes. |
| `console` | One test failed, in 14 minutes. |
| `s3` | The run was ended after 15 minutes, without a failure. A second, shorter run had one. |

| Test | Cause | State |
| --- | --- | --- |
| `TestProxyRepeatsAStartThatAFullGatewayCannotTake`, `TestReplicasFillTheDisksAndYieldToUploadsWithoutAController` | Not confirmed | Both passed unchanged in that run. |
| `TestFaultsLoseNoMirroredWriteAndNoTakedown` | Its clients wait at most 3 s for a confirmation, and it needs one. Alone on 2 cores it had 22, and beside other packages none in three runs. | **Open.** Continuing its faults for 90 s more confirmed none of 103 uploads, and was reverted. |
| `TestTakedownsHoldOnEveryPath` | It starts thousands of streams as fast as it can, and admission refused some for lack of CPU time. | Its clusters run with `no-admission`. It passed alone on 2 cores in 5 minutes. **Open:** beside `test/s3` and the linter, two reads got 503. |
| `TestTrashPage` | By reading, it restored the listed videos before the list had lost the erased one. | It waits for that, and passed once. |
| `TestEncoders/KilledGateway` | Probably it counted the intents of the previous subtest. `Demotion` then failed too. | `4e4d13ae` waits for those. `TestEncoders` passed once afterwards. |

**Rejected.** A strict limit across packages: a package that waits for another would exceed its 30 minutes. A plain semaphore deadlocks, because waiting tests occupy the `-parallel` slots that a running test's subtests need.

## A data race in `TestUndecodableKeysStopNoLoop`

**Symptom.** The race detector failed the test intermittently.

**Cause.** It called `fakeCluster.isIntact` without the mutex, while the running leader's pulls and deletions changed the nodes' files.

**Fix.** The test takes the mutex. A model's independent check found its assertions unchanged. The two other callers hold the mutex, and every other
unlocked use of the fake nodes precedes the leader's loops or reads a field that no longer changes.

## The tests used up their ports

**Symptom.** On 32 cores, a test could find none of the 60 port blocks free.

**Cause.** Each multi-process test reserves a block, and the number of concurrent tests follows the number of cores.

**Fix.** There are 200 blocks, from port 12000. CI also limits its concurrency to that of 16 cores.

## `TestProxyTimesOutNoSlowRead` raced with admission

**Symptom.** In CI, its last start got 503 instead of 425.

**Cause.** Admission correctly refuses starts once it has measured reads of 8.5 s, and the test passed only if that start came first. A delay of 5 s before it reproduces the failure.

**Fix.** Its cluster runs with `no-admission`, and passes with that delay. The timeouts and assertions are unchanged.

## `TestProxyTimesOutNoSlowRead` depended on speed

**Symptom.** Once, at a load average far above the number of cores, its range got 504 from nginx. 36 repetitions passed.

**Cause.** A gateway's 425 has 1.5 s to reach nginx, and with one gateway nginx has at most two attempts. Delaying the first request of each path by 1.6 s fails the test, but with 502.
A 504 needs two consecutive timeouts, so that run's cause is probably a longer stall; this is not proved.

**Fix.** nginx lists the gateway three times. The test then passes with that delay, and fails if the gateway sends no 425 in time, because each attempt then times out.

A model-run comparison with mutants found this less strict: a 3 s timeout for starts in `vodstore.conf` failed only the earlier test, because later attempts join the first read.
The test now also fails if nginx abandons an attempt within 7.5 s of the request, which no stall can cause.

## A pattern of `TestMutants` matched twice

**Cause.** `intersectsEveryQuorum` added a second `<= markers.MaxUnreadNodes` to `survey.go`, and a mutant's pattern must occur once.

**Fix.** The pattern of `rebuild-without-late-nodes` is longer. A model's independent check found that it makes the same change to the same line as before,
and that the tests of `internal/controller/recovery` fail if the second comparison is mutated.

## Repairs exceeded the limit of `TestAllFeatures`

**Open.** With seed 9302, 15 minutes and 4 saturated cores, three injections found a damaged fragment unrepaired after 3 minutes. The history and the final state had no violation.
In those minutes the leader changed 10 times, and controllers logged about 2,000 damaged copies a minute.
Seed 9301 passed on `8f2b505`, also on 4 cores.

The seed failed in the same way on `1e4ece2`, on 4 cores, with the status sampled every 15 s. Wrong guess: that new leaders starve part of the backlog.
The two late injections had damaged 1,339 and 621 copies. Their remainders fell at every sample, to 30 and 48 at 179 s.
The backlog reached 3,072 copies, and the cores repaired about 30 a second. An injection damages a whole node, and the library grows throughout a run, so a long run needs more cores.
The samples also showed [audit_reports_new_video_unreadable](audit_reports_new_video_unreadable.md).
On 9 cores, the unchanged test passed with that seed on `5dd019f`.

## `TestStreamOwners` got a 503

**Symptom.** With all packages' tests on 11 cores, it failed once: an authorization got 503 while the stream's owner was paused.
By reading, a gateway that waits for the owner has half of its 1.25 s left to open the version, and otherwise refuses. This was [the product's fault](unreliable_process_tests.md), and is fixed.

## A background write consumed an injected error

**Symptom.** CI failed on `b5a60aeb`, where it had passed before: `TestCrashAndErrorAtEveryStepOfAPullAndAnUpload` reported "pull ignored an error" at step 1.

**Cause.** The test fails the node's nth file system call. A second after its start, a node writes its directory record, and that write can make the nth call.
A delay of 1.1 s before the first pull reproduces the message, and the failed call is then the record's `Open`. The pull had ignored nothing.
`TestFirstBlocksOfAnOlderUploadAreWrittenFirst` counted the record's write as a block.

**Fix.** Both tests' hooks see only the directory of the copies, which receives all 10 calls of a transfer. Their assertions are unchanged.

**Check.** In a build that writes the record every 30 ms and probes the disk every 20 ms, the earlier tests failed 39 and 40 of 40 runs. The new ones failed 0 of 150 and 0 of 40.
That build also refuted the first fix, which filtered by path alone: the probe measures the free space of the same directory.

## Three failures with seven concurrent jobs on 32 cores

`.ci/run` now runs five.

| Test | What it showed | Cause | Change |
| --- | --- | --- | --- |
| `TestDelaysNameTheViewerAndTheDisk/SharedRead` | No stall, although five homes were paused | Probably that `kill` returns before all threads have stopped | Every test's `Signal` waits for that, except in `test/faults`. |
| `TestNoForwardedRequestFailsWhenMetadataIsLost` | One 503 from an authorization | [The product](unready_owner_stops_streams_without_metadata.md) | Fixed |
| `TestLocalCluster` | One upload got 503 after 10 s, during a member's pause, another's power loss and a CPU shortage | Unknown | None |

**Open.** 25 pauses and power losses of members in one run of `TestLocalCluster`, on 3 saturated cores, did not reproduce the last one. No write to the catalog took over 2.5 s unless its gateway was paused or cut off.

## A reserved port was in use

`TestPartitions` failed once, because the first port of its block had a listener. Probably a process of the block's previous test was still exiting; that was not confirmed. `ReservePorts` now skips a block with any listener.
