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

With 400 clients on slow disks, the median upload took 10 to 40 s, and 11 on an unimpaired gateway exceeded the client's 45 s,
while the median segment took 20 ms. This fits the disk queue's 10% share for uploads. v0.2.0 was released with that failure.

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

## Runs up to v0.2.0

| Run | Faults | Requests | Acknowledged uploads | Commit |
| --- | --- | --- | --- | --- |
| Default, `-seed` 1 and 2 | 87 | 9,469 | 364 | `53664e0` |
| Default, `-seed` 1 to 4 | 166 | 18,807 | 754 | `7cff00a` |
| `-duration 6m -seed 8 -saturate -clients 100 -client-pause 100ms` | 295 | 213,705 | 5,614 | `7cff00a` |
| 24 one-core VMs, `-duration 260s -seed 13 -clients 64 -client-pause 100ms` | 20 | 150,724 | 4,744 | `7cff00a` |
| `-long -seed 102 -clients 40 -client-pause 300ms` | 1,817 | 436,093 | 13,103 | `aa566bc` |
| The same with `-seed 101` | 1,823 | 434,597 | 13,018 | `b28c431` |
| `-duration 5m -seed 6 -saturate -clients 400 -client-pause 30ms` | 227 | 280,231 | 5,335 | `13a08e0` |
| The same with `-seed 7` and rarer controller faults: **11 upload timeouts** | 165 | 265,447 | 4,408 | `aa566bc` |
| That again for 2 minutes: **8 upload timeouts** | 71 | 87,720 | 1,199 | `53664e0` |
| `-duration 4m -seed 5 -clients 12`, nodes built with `-race` | 239 | 20,739 | 682 | `2ecb734` |

## After v0.2.0: a wider workload

The history had no tus request, no playback of a real file, no `Range` on a segment, no slow viewer and no stall, and all gateways used HTTP/1 and
encrypted reads. So it never reached sendfile, spilling or HTTP/2, which had all been rewritten. New clients were added beside the old ones.

- The first two versions of the slow viewers spilled **nothing**: their first burst came before any large upload, and the next after the end of a 30 s
  run. The files are now uploaded first, with 6 MB segments since a loopback socket absorbs up to 4 MB, and the test prints the counter (727 in 30 minutes; 0 to 27 in 30 s).
- A mutant that releases a response's buffer before spilling it was caught by 1 response in 2 minutes. That is too rare for a test, so the
  committed mutant skips a byte instead (29 responses). Use after release is thus only weakly covered.
- A tus upload is one write in the register model, from the first request with the last byte to the first response with the full offset.
- The first upgrade run reported wrong bytes for an audio init segment that v0.2.0 had remuxed. The expected bytes came from the new remuxer.
  The test now reads every resource from the old release first, and requires the same bytes after the upgrade.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Up to 8 waiting blocks of an upload shared one injected service time, although the injection allows no discount for batches. The test that counted operations had been loosened with it | Review of the changed tests. The saturated run passed with the discount; without it, and with the wider workload, 4 and 9 uploads timed out in two runs | Removed, and the test restored. Uploads are ordered and refused instead ([upload-overload.md](upload-overload.md)) |
| A shard committed almost nothing for 35 s after a member's one-way partition had ended and another member restarted. 363 writes failed | Saturated run. Its logs had been deleted, and neither a rerun nor 15 scripted rounds repeated the outage. The rounds did show a member that needed up to 6.6 s after the heal | Raft streams waited for TCP's backoff ([catalog-tail-latency.md](catalog-tail-latency.md)). With `497a820` the member was ready within 20 ms in 12 of 12 rounds, and no later run had the outage. `TestPeerConnectionEndsWithoutAcknowledgements` |
| A segment got 503 about 5 s after its gateway's partition had ended | Two saturated runs on 4 cores. The old connections reached the 8 s limit at different times, and the read had one retry in all | One retry for each fragment, after the silent connection is closed. `TestReadOutlastsConnectionsThatFailAtDifferentTimes` failed with the same message before. `TCP_USER_TIMEOUT` would also shorten the wait, but was not tried: on 1,800 nodes it risks a storm of dials |
| A listing waits 5 s for a member that fails during it | The slowest listing of every run takes 5.1 to 6.4 s | Not fixed. Hedging the stream would send most listings to all members |
| From v0.1.0, which was no release, a rolling upgrade fails reads of blocks over 256 KiB (65 requests), and partial resumable uploads restart at 0 | `TestUpgrade`. The frame limit and the checkpoints changed before v0.2.0 | Not fixed. Its stored videos open whole |

**The check of uploads is weaker than it was, because the promise is.** Before, any 503 for an upload within the limits was a violation. Now a
saturated cluster refuses uploads. Accepting every such answer would let a node refuse at will, so the checker requires a concurrent `PUT` that took
10 s, half of the claimed backlog. Timeouts remain violations. Three saturated runs after the change had no timeout; their slowest uploads took 31, 29 and 26 s, and
1,921, 398 and 140 uploads were refused while their gateway had no fault, against 1,970, 2,638 and 4,130 stored.

## After v0.3.0: a new read protocol, and a leak

The review covered the diff and every changed test. The largest risk was that members now confirm reads themselves ([catalog-tail-latency.md](catalog-tail-latency.md)).

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A file with an unreadable header was never deleted if its node was down when its retirement became due. The inventory hid such files so that audits repaired them, which also hid them from the tombstones. Only space was lost | The saturated run with seed 31 on `09e0428` left 7 files. The same seed had passed 20 minutes earlier. The node had been corrupted, and a minute later counted as down for 2 s. Reproduced by hand: zero a header, read, delete the video, pause the node | The inventory lists them separately, and they make their digest differ. An audit counts one as absent where a record needs it, and otherwise as any other file. `TestFilesWithUnreadableHeadersAreRepairedOrDeleted` |
| The Go client failed a resumable upload with the 409 or 400 that a delayed HTTP/1.1 chunk causes | Reading the client. The race cannot corrupt: the offset is compared under the upload's lock, so the late chunk appends the same bytes at the same position or nothing | The client reads the offset again. `TestClientContinuesAfterADelayedChunk`. The checker still reports such a status |
| Lookups stalled for all 6 s of a one-way partition of one member. No request failed, but a partition of over 10 s would have failed them | The latency tail of a passing run on VMs. Another member's one-way partition had ended 6 s earlier. It had no Raft traffic with the third until 12 s after that heal, when both logged resets of their streams. Probably `TCP_USER_TIMEOUT` ends the listening side silently, and the dialing side, pipeline included, waits for its keepalive | Not fixed and not reproduced; it is now a documented limit. The remedy is a timeout in etcd's dialer, which is out of reach. Local runs did not show it, probably because they wait until a healed member is ready |
| "No timeout" was hardly checked | Each gateway has a fault every 25 s or so, so nearly every request of 45 s was excused. In one saturated run 64 timed out, all on a gateway that was impaired for about half of that time or more | A timeout now needs faults that cover 12 s of it, which is 45 s less the longest documented wait |
| The replaced backlog tests had lost three assertions | That a waiting upload finishes, that the node accepts again, and that a short backlog is no failure | Restored; they pass |

- **A leader that answers reads without a majority passed 2 minutes of random faults.** It is stale only between its successor's first commit and its own
  step-down, and by then clients prefer another member. The scripted `TestDeposedLeaderAnswersNoRead` detects it. A follower that does not wait for the read index
  was detected by the history, on 2 IDs. Both mutants now run the scripted tests.
- **The mutant that refuses uploads after 5 s survived on 4 shared cores.** That run's history was not kept. Probably the clients lacked the CPU time to build a backlog
  of 8 s, without which the mutant behaves correctly. On 10 idle cores it caused 1,568 refusals, of which the checker reported 978. The mutant's test is unchanged.
- The confirmation asks only the leader with 3 members and all peers with 5, so the second run on VMs had 5. The local test still has 3.
- v0.3.0 served a cut M2TS file and a concatenated transport stream that the new code had stored, with the same bytes (one manual run).
- Requests that took 15 s after a gateway's power loss are probably the test client's own TCP keepalive, followed by its retry on a new connection.
- One long and one saturated run on `4e4147b` were void: another workload exhausted the machine's process IDs, so nodes could not be restarted and
  partitions could not be removed. They were repeated with the same seeds.

Runs before the last fix, all without a wrong byte or a lost write:

| Run | Faults | Requests | Commit | Result |
| --- | --- | --- | --- | --- |
| `-duration 8m -seed 58101 -clients 40 -client-pause 300ms` | 475 | 110,695 | `731c49d` | Passed |
| Saturated, seed 31, 4 cores | 244 | 128,353 | `731c49d` | Passed |
| As the first, for 10 minutes with seed 58102 | 605 | 150,113 | That, with the read confirmation | Passed |
| Saturated, seed 7 | 207 | 307,596 | `09e0428` | Passed |
| Saturated, seed 31, 4 cores | 243 | 157,064 | `09e0428` | **7 files remained** |

## Results up to v0.7.0 and shortly after it

No run below has lost an acknowledged write or served a wrong byte. The local runs shared one 32-core machine. [The journal](checking-takedowns-and-open-files.md) has the earlier runs, including the failed ones.

| Run | Commit | Faults | Requests | Result |
| --- | --- | --- | --- | --- |
| `AllFeatures -duration 15m -seed 9302`, on 9 cores | `5dd019f` | 896 | 245,972 | Passed, with the known issue `rebuilt_record_names_absent_copy`. |
| The same beside the whole test suite, on one disk | `49cfb92` | 860 | 280,803 | **Failed**: [four requests got 503](bugs/unreliable_process_tests.md). |
| The same on 4 cores | `1e4ece2` | 794 | 201,221 | **Failed**: two repairs took [over 3 minutes](bugs/unreliable_tests.md). |
| `Local -long -seed 8109 -clients 40 -client-pause 300ms` | `28faa57` | 1,623 | 299,073 | Passed |
| `Upgrade` from v0.7.0: rolling; after a crash | `e15a2a8` | 26; 1 | 25,199; 11,370 | Passed |
| `OldData` from `eae1dd3`, v0.4.0, v0.5.0 and v0.6.0 | `5dd019f` | | | Passed |
| `AllFeatures`, 30 s of faults | `e15a2a8` | 44 | 17,450 | Passed |
| `External -duration 540s` on 11 VMs, with power losses, partitions and clocks 25 h ahead | `94faa83` | 6 | 213,286 | Passed. No later commit was tested on VMs. |

| Other check | Commit | Result |
| --- | --- | --- |
| Model test, seeds 2000 to 2899 and 3000 to 3099 | `1c4ae29` | No wrong answer or lost file. **Two failed**: [a refused publish, and a fault of the model](pending-writes.md#model-runs). |
| [22 minutes at the admission limit](checking-takedowns-and-open-files.md#at-the-admission-limit), 15 of them with a paused server | `78c9312` | P4 held: of about 2,080 concurrent viewers, one stalled, for 0.6 s. **The trial failed** its audit, because the sample's replicas stood for 5.8% of the library instead of 5%. |
| The same | `28faa57` | Invalid, with a scheduling lag of 52 ms. The stall ratio was 0.01%, and the audit failed again. |
| `vodstore bench scenarios/hard-disk-ladder.yaml --viewers-per-disk 100 --duration 30m`, without a reserve | `5dd019f` | Passed: none of 48,830 starts was refused, and no viewer stalled. |
