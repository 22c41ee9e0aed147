# unreliable_process_tests

A model-run search for intermittent failures in `test/` found these. It repeated the tests on busy cores, also on builds with delayed
responses, delayed background loops, and a transfer of leadership in every 0.5 s. No assertion changed.

## A paused owner left an authorization no time (product)

**Symptom.** `TestStreamOwners` failed once on saturated cores: an authorization got 503 while the stream's owner was paused.

**Cause.** A gateway finds an owner silent after 1 s plus 6 times its own wake-up delay. That left at most 250 ms of the authorization's 1.25 s to open the version,
and nothing from a wake-up delay of 42 ms. With 270 ms added to each manifest read, the test failed in 3 of 3 runs.

**Fix.** A gateway that reaches metadata waits 0.7 s for the owner's authorization; a running owner answers or declines within 0.625 s.
The unchanged test then passes with that delay. `TestSilentOwnerLeavesTimeForALocalAuthorization` fails without the fix.

**Cost.** If an answer takes from 0.7 s to 1.25 s, the gateway now loses that connection and opens the version itself. A stall of over 0.55 s still gives the documented 503.

## Recovery tests could precede the first roster

**Cause.** The leader writes the nodes' rosters in the background, after a new cluster is ready. `TestFileIsHiddenDuringARebuild` kills the controllers after one upload,
and a takedown in a rebuild correctly gets 503 if no node has a roster. Delaying the publisher by 3 s fails the test.

**Fix.** The fixture of `test/recovery` waits for the rosters. All its tests pass with that delay.

## Two tests copied a running node's temporary files

**Cause.** `TestBadDisksAreRepairedInAClusterOfTwelve` and `TestDuplicateProcessDoesNotKeepANodeDown` copy a data directory in the cluster's first second,
while the node renames its roster and its peers' directory records. `os.CopyFS` fails if a listed file has vanished, as in 2 of 1,794 copies in a cluster's first 3 s.

**Fix.** The copies omit temporary files.

## `TestReplaceMemberAtNewAddress` raced with the balancing of leaders

**Symptom.** `catalog status` failed with "no leader" in 1 of 5 runs.

**Cause.** 2 s after its restart, a member takes over one of another member's two shards. The test ran the command at about that time.

**Fix.** It first waits until the shards have different leaders.

## A data race on the members' identity

**Symptom.** The race detector failed `test/metadata` in 1 of 6 runs.

**Cause.** Five tests edit the addresses or the shard count in the credentials that their catalog client reads at each reconnection to a killed member.
Delays around the edit showed the race in 2 of 2 runs.

**Fix.** The client loads its own credentials.

## A backup failed during a transfer of leadership (product)

**Symptom.** With frequent transfers, `catalog backup` failed with "no answer from a majority of its 3 members: etcdserver: leader changed", although all members ran.
The recovery tests take their backups at about the time of a new cluster's first transfer.

**Cause.** etcd refuses the reads that are waiting when the leader changes. Other reads repeat their request, but a snapshot scan did not.

**Fix.** A scan that has received nothing repeats its request after that error, for at most 5 s. `TestSnapshotScanStartsAgainAfterALeaderChange` fails without the fix.

## Open: three tests of `test/cluster` on saturated cores

With the race detector in the nodes, and 8 of these tests beside two other packages on 9 cores, one run had three failures:
nginx ended responses that `TestDeleteEndsCachedResponsesOfTheProxy` and `TestProxyEndsOnlyTruncatedResponsesOfAStoredVideo` expected to continue,
and `TestStreamOwners` counted an additional catalog lookup, in a subtest that took 18 s instead of 1.5 s.

By reading, each is a documented reaction to a late or overloaded gateway; this is not proved. The additional lookup may follow from the 0.7 s limit above.
The unchanged tests then passed 4 of 4 runs with 5 tests on those cores.

## Open: the README's test command on 8 cores

On `49cfb92`, `go test ./...` ran 8 packages at once on 8 cores of a busy machine, and four tests failed. CI, which runs 4 packages at once on 32 cores, had passed them on the same product code.
A shortage of CPU or disk time is the likely cause, but is not proved. The tests are unchanged.

| Test | Failure |
| --- | --- |
| `TestAllFeatures` | Within 30 s, 3 uploads and 4 file reads got 503. It recorded 62 shortages of CPU time, and no lost write or wrong byte. |
| `TestSegmentOfSeveralObjectsIsRelayedWithoutMetadata` | The segment got 503. |
| `TestLadderOnPhysicalDisksThroughARollingRestart` | The number of viewers differed by 30.2% from the expected one, with a limit of 30%. |
| `TestStalePages/Delete` | The page did not change after the click on "Show the current version". |

A concurrent 15-minute run of `TestAllFeatures` (seed 9302, 9 other cores, the same disk) failed too, with four 503s among 280,803 requests.
Three of them fell within the same 18 s as all seven above, which suggests a stall of the shared disk. The fourth was a minute earlier. The run was not repeated.

## `TestSlowGatewayPassesStartsToAPeer` sent too few requests

**Symptom.** With the race detector and three such clusters on 3 cores, the throttled gateway passed no start within 90 s.

**Cause.** A gateway passes starts only behind a balancer without affinity, which it recognizes from 100 forwarded requests a second.
The test's clients opened a connection for each request, and reached about 90 a second. Wrong guess: that the peer was as slow; its delay was a tenth.

**Fix.** The clients reuse their connections, and send 2,000 forwarded requests before the throttling. The assertions and the throttling are unchanged.
Under the same load it passed 12 of 12 runs in at most 36 s. It fails if `RelayStart` never passes a start.

## `TestTakedownsHoldOnEveryPath` depended on speed, and had a data race

**Symptom.** Beside another package on 3 cores, "the standby" failed without naming a case, and the race detector reported `assert.CollectT`.

**Cause.** The first pass over all cases took longer than the 30 s that were meant for a revocation. Concurrent cases also reported their errors to one `CollectT`, which has no mutex,
so any two errors in a pass that was to be repeated failed the test.

**Fix.** A pass returns its errors, and has no timeout. One that fails is repeated only within 20 s of the first one's start.
