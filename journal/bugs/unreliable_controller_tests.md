# unreliable_controller_tests

**Found by** model-run repetitions of the tests. "Simulated" runs used a temporary copy of the controller's tests in `testing/synctest`, with a random latency for each call.

The cases below are fixed, and were faults of the tests. The same work found
[delayed_election_write_gives_wrong_fence](delayed_election_write_gives_wrong_fence.md) and [new_plan_ends_rebalancing](new_plan_ends_rebalancing.md).

## `TestOpenDatabaseGivesRightContentOrReportsDamage` damaged no page in use

**Symptom.** Its case `stale page` saw no report of damage in 2 of 110 runs.

**Cause.** The seed is fixed, but the page layout depends on the timing of etcd's commits. Typically only 2 or 3 of the 40 drawn pages were in use and had an earlier version, and sometimes none.
Wrong guess: that drawing 40 pages that do change would suffice. Some layouts have almost no reused page.

**Fix.** The history ends with writes into released pages, and every page is damaged. The lowest count in a sample of 65 runs with random additional commits was 23 reports.
`TestInstallAcceptsOnlyIntactContent` has the same changes.

## Rebalancing added to the pulls of `TestLostNodeIsRepairedForCurrentAndReplacedVersions`

**Symptom.** It counted 55 to 59 pulls instead of 40, in 1 of 42 real and 4 of 301 simulated runs.

**Cause.** Its 480 copies on 15 nodes are exactly the least that is rebalanced. A spare node that randomly received fewer than 8 repairs became a receiver.

**Fix.** The test turns rebalancing off.

## Tests assumed that first polls take under 0.5 s

**Symptom.** `TestFlappingNodeCostsOnlyItsOwnRecords` failed in 2 of 301 simulated runs. With some first requests delayed by up to 2 s, it failed in 69 of 90,
`TestCorruptCopiesAreReplacedInPlaceAndFalseReportsIgnored` in 12, and three other tests less often.

**Cause.** A leader starts its loops without the nodes that answer later. Each of those begins a session, which causes another audit and discards earlier verifications.

**Fix.** `fakeCluster.startLeader` holds the loops until every running node is up. It also checks that the leader has itself waited.

## Tests assumed consecutive node IDs

**Symptom.** `fakeCluster.addNode` failed in 2 of 42 runs of the package on saturated cores, in any test.

**Cause.** A registration whose write takes over 1 s is repeated with a new ID, which the catalog allows. Simulated latency reproduces it.

**Fix.** The fixture and `TestConcurrentRegistrationsGetDenseIDs` use `catalogtest.OpenWithoutWriteTimeout`.

## `TestMoveSurvivesAFaultAtEveryStep` saturated the cores

**Symptom.** With the race detector on 4 shared cores, each case took 53 to 75 s, and one exceeded a wait of 60 s.

**Cause.** It ran 24 clusters of 14 nodes at once.

**Fix.** It runs 6 at a time.
