# Checking the promises from recorded histories

**Problem.** The component tests inject one fault at a known step and were written with the code. The promises are
about what a client sees when faults overlap. `test/faults` was written separately, from the stated promises and the docs, and
judges only requests, responses, directory listings and catalog keys. All local runs shared a 32-core machine at load
averages of 70 to 1,400.

## Method

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which client | The Go client; plain HTTP | Plain HTTP. The client retries and verifies, which would hide what a gateway returned |
| What counts as unavailable | A request that fails on all gateways; any failed attempt | Any attempt on an unimpaired gateway. In the runs counted, that applied to 75 to 91% of the requests, and the product meets it |
| How to stay within 4 impaired servers | Fixed hold times; wait for the repair | Four lanes, each of which waits until the catalog no longer names a file that it damaged. A fixed time would either exceed the limit or idle |
| Partitions on one machine | Proxies; a namespace for each node; one namespace with a group ID for each node | Group IDs. A proxy cannot tell who connects, because storage addresses come from the shared registry, and it turns loss into backpressure. nftables marks each connection with its opener's group, so any directed pair can be cut |
| Expected bytes | Keep every upload; regenerate it | A window of one fixed random pool, so a history is self-contained and can be checked elsewhere |

## Deliberate bugs

| Bug | First attempt | Now |
| --- | --- | --- |
| Delete the old copy before the commit | **Not detected** in 2 minutes. Clients see it only with 4 more faults on the same video within milliseconds, and "a referenced file exists" was violated too briefly for a poll | Also require that a file outlives its grace period: 172 reports |
| Serializable instead of linearizable lookups | **Not detected.** Followers lag by a millisecond, and few partitions left an isolated member reachable by gateways | A lookup follows each overwrite at once, and half of the member partitions are of that shape: 7 of 8 contended IDs |
| No checksum of the decoded segment | 6,186 wrong bodies | |
| No `fsync` of the file, or of the directory | `SIGKILL` keeps the page cache, so no local cluster can show it | `TestCrashAtEveryStep` fails for each. On real machines, one power loss left acknowledged videos with 0 of 12 fragments, and 326 of 703 downloads of existing videos got 503 |

A test that had passed 207 faults was thus blind to two of five bugs. Passing runs say little until the mutants fail.

## Bugs in the product

| Bug | Found by | Fix and regression test |
| --- | --- | --- |
| A read with an old record waited 8 s for 4 silent servers before it reloaded the record, although a fifth fragment had merely moved. Segments took up to 9.8 s while one zone was cut off | The latency tail of a passing history from real machines. Reproduced 3 of 3 times at 8.1 to 9.3 s | A degraded read polls for a newer placement; under the same faults the slowest segment then took 0.73 s. `TestStaleReaderDoesNotWaitForPausedServers` |
| A copy that was lost between its `fsync` and the commit was missed by its node's audit, which saw only the intent. The video had 11 fragments until the next full audit, up to 6 h | Reading the audit | `TestCopyLostBetweenItsWriteAndItsCommitIsRepaired` |
| tusd never calls `fsync` and takes the file size for the offset. After a gateway's power loss a resumed upload could contain zeros and be acknowledged | Reading tusd's file store; not reproduced | Fsynced checkpoints ([resumable-uploads.md](resumable-uploads.md)) |
| A crash between two truncations gave a finished resumable upload the offset 0, so a client would send it again over a newer version | Reading the spool | The record file decides the offset |

No run lost an acknowledged upload or returned a wrong byte.

**Open.** With 400 clients on slow disks, the median upload took 10 to 40 s, and 11 on an unimpaired gateway exceeded the client's 45 s,
while the median segment took 20 ms. This fits the disk queue's 10% share for uploads. Nothing bounded their wait; a deadline of 5 minutes
plus 5 s a segment now does. An early refusal would be the better answer. The test's timeout is unchanged, and that configuration still fails
(8 uploads in 2 minutes).

## Bugs in the test

- "Corruption is not repaired", first case: the stale-file fault copied A over B and then B over A, which left A intact. A fault that
  changes no byte is now not counted.
- The second case: one flipped bit in a rarely read block was found after 263 s, against a limit of 180 s. The scrub gets 1% of a busy
  node's channel time, which with injected service times is 5 to 27 blocks a second, as documented. The limit stays; after 20 s the test now
  turns that node's injection off, so the scrub must still find the damage unaided.
- The copy of the test inside the namespace ignored all flags after a positional argument, so the first "30-minute run" passed in 72 s.
- Porcupine did not finish with 100 clients: 7 GB after 7 minutes, for up to 16 concurrent writes of one ID. Dropping reads that span an
  equal read, and unobserved uploads that span another write, was not enough (over 40 s). Each upload is unique, so the model now refuses a
  write while the current value has reads left: 0.5 s. All three steps are exact.
- The first runs made no extra copies, because the announced premieres were too small for nodes that read from the page cache. The
  test now prints the committed copies by purpose.
- No run has produced a move by the optimizer, not even with 400 clients, slow disks and leaders that last minutes. Drain, repair,
  rebalancing and extra copies use the same four steps and are exercised thousands of times.
