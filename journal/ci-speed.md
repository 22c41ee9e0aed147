# CI as concurrent jobs

## Problem

CI took 26 minutes on 32 cores. It ran nine `go test` commands in sequence and built three old releases. Most multi-process tests wait for real timers, so most cores were idle.

## Options

| Option | Result |
| --- | --- |
| One `go test -race -p 8 ./...` | About 8 minutes for that stage alone. Packages start in alphabetical order, so the longest start last. |
| Jobs, longest first, seven at a time | 740 s on 24 cores beside other work, with 9,700 CPU seconds. `test/operations` took 598 s and `internal/controller/recovery` over 6 minutes, because their tests ran in sequence. |
| The same, with `t.Parallel` in those packages | Chosen. The recovery package takes 57 s. |
| Cores of its own for each job | Not built. A job's demand comes in bursts, and tests had failed on 8 saturated cores. |
| A nightly tier for mutants and browsers | Rejected: no check may leave CI. |

- Everything is compiled first, so that no compiler competes with a timeout. Linters, mutants and simulations need only CPU time, and run at the lowest priority.
- Tests shared one path for the node executable, which kept the race build and the mutants from running beside them. The path now depends on `GOFLAGS`.
- `-short` skips whatever builds the executable or needs an external program. That is decided in two functions, not in each test.

## Old releases

Stored data was tested by building each release. `test/storeddata` has archives of 90 to 170 kB instead: the directories after a crash, a backup, and the digests of what the release itself served.
They are written by the release's own `vodstore up`; the earlier test created credentials and members with the new code. They have no keys, which would expire.
No video is deleted after the backup, because its markers would expire after 90 days and the test with them. Only v0.7.0 is still built, for the rolling upgrade.

## What failed

- The first concurrent run found a data race in a test's proxy. A member of another test dialled a reused port before the test had set a flag.
- Wrong guess: that the `GetFormatLevel` procedure could go with the controller's loop that called it. A controller of v0.7.0 resets the level of a node that lacks it, and the cluster would never have reached level 5.

## Intermittent failures after the second site and the replica moves

| Test | Cause | Fix |
| --- | --- | --- |
| `TestReplicasFollowTheFleet`, 3 of 30 runs | The planner used the loads from before its scan, which were 50% too high after a first fill. It planned 9 moves for a share of 6, and the check at run time stopped at 5 to 7. Rounding also made sources of nodes at their share. | Plan on the scanned loads, with a rounding margin: 1 of 112 runs. |
| The same | A pass during a fill dropped the waiting moves, and a node with over 80% of its share got no new ones. | A node remains a target until it has its share. |
| `TestProxyEndsOnlyTruncatedResponsesOfAStoredVideo` | nginx's checks passed through a relay in the test process. When they time out, nginx must end the response. The first guess, a miss that was still being stored, was wrong. | Only the truncated response uses the relay, and nginx logs each cause. |
| `TestBlockedPollOfOneShardDelaysNoPurgeEventOfAnother` | It blocked whichever poll read the clock first. | It blocks every call of one shard. |
| `TestPullCopiesOrDecodes` | A pause of the test process for 0.4 s makes the source look silent, so the pending blocks are decoded. A slow disk does not. | The exact counts must hold in one of three attempts. |
| `TestStreamOwners`, `TestViewersGatewayReadsTheBytes` | On saturated cores a sender took the owner for silent, and answered a request itself. | A check is repeated only if the counter of such fallbacks has risen. |

The jobs of the packages and of the fault tests took 528 and 570 s, so each was split in two. `GOMAXPROCS=4` for the nodes saved no CPU time in two runs.
