# `AllFeatures` passed no long run

**Found by** a model's [check of the final code](../checking-the-final-code.md#allfeatures-has-passed-no-long-run).

**Symptom.** Every run of several rounds failed with a damaged copy that was unrepaired after 3 minutes. In one, the repairs had been idle for a minute, and the scrub found the last copy after 182 s.

**Cause.** The test was wrong. One limit covered detection and repair, although only the scrub finds damage that no read meets, and its pass grows with the library.

**Fix.** `repairTracker` in `test/faults` measures the parts. Every 5 s it reads the node's scrub metric, and asks the node's index for each copy, which detects nothing by itself.

| Part | Limit |
| --- | --- |
| Detection | Two passes of the scrub: the running one, and a whole one. This can fail after a minute, where the former limit allowed three. |
| Repair | 3 minutes for each copy, from the last sample in which it was undetected. A node knows the files of a lost disk at once, so their limit is unchanged. |
| Pace | A pass may take 1.5 times the sum of its delays: 30 s, 2 MiB/s, 2 ms for each copy, and 1% of the channel time by the node's model. Otherwise the 3 minutes count from the damage, as before. |

The manual's pace of 30 days would bound nothing here, so the test repeats the scrub's constants. A slow pass fails only together with the former limit, because saturated cores delay the scrub too.

**Test.** `TestRepairLimits` exceeds each limit with synthetic samples. No mutant of the scrub was run on a cluster.

**Rejected.** The node's log has exact times, but drops repeated messages. Its status names at most 256 damaged copies, and no missing one.

## A second error of the checker

**Symptom.** The first run with these limits reported three read replicas as "deleted too early", during a fault of a full disk.

**Cause.** A full node retires a replica without a grace period, and deletes it. An audit that had listed the file retires it again, with 15 s. Once the first retirement is complete, the checker sees only the second.
A build that logged each retirement, under 100 s of full disks, showed four such pairs 0.1 s apart. It did not repeat the report, so this cause is inferred.

**Wrong guess:** that a waiting write had shortened the grace period, which is permitted. None of that run's 532 evictions was for a write.

**Fix.** Before it reports a replica, the checker reads its record at the revision before each retirement. Only one that has ended the reference has a grace period. A failed read excuses nothing.

**Test.** `TestOnlyTheRetirementThatEndsAReferenceHasAGracePeriod`

## Runs

Both had 4 cores and seed 4801, without the race detector.

| Run | Product | Result |
| --- | --- | --- |
| `AllFeatures -duration 6m` | `7c11a4f9` | **Failed** in its first round, only with the three reports above: 49,614 requests and 178 faults. The slowest repair took 76 s, of which detection took 72, on a node with 1,362 copies. |
| `AllFeatures -duration 6m` | `e940f076` | Passed both rounds with both fixes: 104,029 requests and 329 faults in 14 minutes. On a node with 2,753 copies, detection took 182 s and the repair ended after 211 s, which the former limit would have failed. |

`LocalCluster` passed on `e940f076` with its default seed. In the slow detections, up to two passes ended within half of the computed time of one, so the limit on the pace detects only a scrub that is several times too slow.

**Open.** On `89e04cad` and 6 cores, the run of 15 minutes **failed**, and ended after three rounds, 134,414 requests and 464 faults. Two emptied nodes and one with 4,792 corrupt copies were damaged within 10 s, and each had an unrepaired copy 3 minutes later.
There was no other violation, and no stall. The test recorded 248 shortages of CPU time. Nothing here makes repairs faster, and they have [fallen behind on 3 or 4 cores](unreliable_tests.md#repairs-exceeded-the-limit-of-testallfeatures) in long runs.
