# delayed_election_write_gives_wrong_fence

**Found by** model-run repetitions of the controller's tests on saturated cores.

**Symptom.** In 1 of 43 runs, a term ended before its leader was ready, although no other controller ran, and the test hung.
That run did not record the term's error. The test below reproduces the only cause that reading found.

**Cause.** The write of an election can time out and still be applied. Its retry read the leader and then the fence.
If the write was applied between those reads, the retry raised the term's fence above the stored one, and the next retry reported success.
The leader then had its successor's epoch, and deposed itself at its first heartbeat.

**Fix.** `takeOver` reads the fence first.

**Test.** `TestLeaderHasTheStoredFenceAfterADelayedWrite`.

**Cost.** None.
