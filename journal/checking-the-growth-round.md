# Checking the promises after the trash, the change log, S3 and starts without a majority

A model that had written none of the code read it for ways to break the [guarantees](../docs/guarantees.md), aimed schedules at it, and checked recorded histories.
All runs shared 16 cores with other work, at load averages of 100 to 1,000. The second site was checked separately.

## What is promised, and what checks it

| Promise | Check |
| --- | --- |
| P1 to P3; linearizable writes; takedowns within 10 s; purge events | The recorded history, `AllFeatures`, the model test, and the scripts of earlier bugs |
| A delete can be undone with its availability, an erasure is final, and links never reach another video | The history, also with `CATALOG_LOSSES=2`, and the model test |
| Outside its period or after a withdrawal, a start gets 403 at once, and a stream within 10 s | The history, with bounds that do not pass during the run |
| The change log has each write once, in order, by its acknowledgement and not before it is visible. A rebuild expires its cursors | The history |
| Every gateway returns an acknowledged S3 object, a commit changes no key, and the deletion of an entry takes the video down | The history, and `TestPausedGateway` |
| Starts without a majority stay linearizable | The history with `MAJORITY_LOSS=1`, and with a gateway that reaches only a cut-off member |
| Replicas give their space to uploads and repairs | The history with `FULL_DISKS=1`, and two scripts |
| An export restores the bytes and the takedowns | Only read |
| Delegated reads, assigned memory, alternates, the warm standby | No schedule of their own. The history verifies every byte through 3 gateways, and kills both controllers. |

The change log makes its own check cheap. Each write carries its number in `X-Forwarded-For`, which the log keeps, so a replay gives every state of an ID, and no search for a linearization is needed.

## Finds

| Find | Shown by | Fix |
| --- | --- | --- |
| An acknowledged S3 object got `NoSuchKey`. The read had found no video, and then a log from which the first commit had released the objects. | Reading, then a paused gateway | Any log that shows another commit causes a second lookup. |
| A video that was deleted between its commit and the release showed its objects as staged, and the next commit published them again. | The same | Whoever meets such a commit logs the release. The upload's intent is the evidence, for 10 minutes. |
| A PUT's `If-None-Match` held again after another PUT and a DELETE. It made a video without a key, which S3 could not delete. | The same | The condition is on the order of the ID's last write. |
| A gateway without metadata ended the streams of an undeleted video with 404. Storage nodes list the delete, but no undelete. | The history, then a paused gateway | A move to the trash only outdates the lookup, so the answer is 503. |
| A hide was acknowledged while a gateway that is cut off with lost nodes could still prove the file public. | Reading and package tests; not run on processes | It waits as a delete does. |
| A delete during a rebuild lost its purge event in a second loss of the catalog. It had found the backup's version, so its event had the ID of one that was already delivered. | Model seed 30638, 5 of 5 runs | Its ID includes the order of the delete. |
| A rebuild served the version of the backup, and left 3 acknowledged ones ambiguous. The last version was on 12 nodes that no roster listed yet and that were down, so they counted as removed. | Model seed 33250, 4 of 4 runs | Nodes after the last of every roster count as unreachable. |
| A listing got 503 during an election, just after a partition of another member had healed. gRPC still reported the timed-out dial, which counted as a refused connection. | Round 21 of an old script, then 2 of 2 aimed runs | A timeout is no refusal. |
| About one model schedule in 200 never ended: a wait for a mutex stops simulated time. | A long run | The expiry checks its quorum in the scan. |

**Options for the second find.** A stored or removed record would prove a commit for 90 days instead of 10 minutes, but an operator can adopt a version that was never committed, and that would drop acknowledged objects.
The intent errs the other way: at worst the objects stay staged.

**A wrong first fix of the hide** gave it the whole range of a delete. A saved model schedule failed, because stopped drained nodes then blocked it. Hides now ignore nodes that know of their drain, and earlier removals.

## Results

`0dfda067` has the last product code. It adds to `e440bd26` the fix of seed 33250 (`4915317f`), and a concurrent shutdown of a starved gateway's connections. The runs on `e440bd26` began beside an unfinished CI run, and too many were started at once, so the load average was near 1,000 for 13 minutes.

| Run | Commit | Result |
| --- | --- | --- |
| 197 scripts of earlier bugs | `9490c13f` | 192 passed. One found the timed-out dial, one expected a lookup to need a majority and was replaced, and three need the removed `convert`. |
| 16 variants of them | `abae6967` | Passed |
| The 194 that remain | `e440bd26` | 192 passed. `ready_member_cannot_vote` took 3.0 s for a failover, at a limit of 3 s; it passed on `0dfda067`. |
| `impaired_owner` | `e440bd26`, `0dfda067` | **Failed twice** where the owner runs 20 of 800 ms: p99 2.9 and 4.0 s, at a limit of 2 s. `9490c13f` had 0.94 s. The handling of starved gateways changed in between; it was not bisected. |
| History, seed 31, two losses of the catalog | `e440bd26`; `0dfda067` | **A gateway was unready 60 s after the loss**, at the highest load; then passed on tmpfs with 45,092 requests and 137 faults |
| History, seed 32, without a majority | `e440bd26` | **Failed**: 2 slow authorizations and 2 segments with 503. The search for a linearization exceeded its limit for 2 IDs, which are therefore unchecked. |
| History, seed 33, full disks | `e440bd26` | **Failed**: 29 starts got 503, those sampled for lack of CPU time. No wrong answer in 10,285 requests, with at least 170 evictions. |
| `AllFeatures -seed 4801` | `e440bd26` | For 15 minutes: **its setup failed** with a metadata timeout. For 10 minutes on tmpfs: **failed**, with 38 failed requests of 53,088 under 260 faults. All are from 3 minutes at the highest load, in which a gateway also refused connections. No wrong answer or lost file. |
| Rolling upgrade from v0.7.0 | `e440bd26` | **Failed** at the highest load, with 7 failed requests and a stall ratio of 3.8%. On tmpfs it then passed with 16,787 requests and no stall, as did the upgrade after a crash. |
| Stored data and backups of v0.2.0 and v0.4.0 to v0.7.0; `OldData` of v0.7.0 | `e440bd26` | Passed. v0.1.0 and v0.3.0 have no archive, and `OldData` fails for them because they refuse one of its files, and their playback paths now get 403, as documented. |
| The README's build, demo and upload from a fresh clone; the Debian package, without systemd | `e440bd26` | Passed |
| About 5,730 model schedules, 1,730 of them with the trash | `abae6967` | **Three failed.** Two are fixed, and seed 31537 with the trash is `failed_hide_applies_at_later_rebuild`. Its cause is unconfirmed: a rebuild drops the hiding's key, but seems to keep its pending write. |
| About 230 model schedules | `4915317f` | Passed |

Not run: the rest of 8,000 schedules, 15 minutes of `AllFeatures`, the script of the removed external etcd, and six scripts of outages at the admission limit, which need idle cores.
`AllFeatures` and the histories of seeds 32 and 33 need a run on idle cores.

## Failures of the checker itself

| Report | Cause | Change |
| --- | --- | --- |
| A purge got 409 for a version that was not current | It was in the trash. | Accepted only for a version of a deleted video |
| A replaced version had no purge event | With the trash, one `video_deleted` covers the ID. | Any such event after the upload counts. |
| A video existed after the deletion of its entry | An overlapping commit came later, and published the remaining playlist. | The package has one playlist. |
| A delete of an absent video was logged | After a rebuild it is recorded, because an unread node may have a version. | Accepted without a version |
| The search for a linearization exceeded its limit | About 90 uploads of one ID had got 503 during a rebuild. | They must have no effect, which is stricter. |
| A search omitted a video | It took 1.05 s, so it had probably reached its limit of 1 s. That run did not record `next_after`. | A search that ends before the ID is no read of it. |

## Known wrong answers that stay

| Bug | Why |
| --- | --- |
| `import_stores_rendition_of_paused_encoder` | A finished media playlist is a valid video, and ffmpeg's default output. Only refusing every fresh one would be exact. |
| `counter_jump_drops_pictures` | The packets declare a loss, and only a decoder could refute it. |
| `lost_quorum_starts_replaced_version` | No message reaches that gateway, so every upload would have to wait out its lease of 24 hours, just when the library must be stored again. A lease of minutes would end starts in every long outage. |

## Leads

- A batch of S3 writes whose commit is unconfirmed is stored again. If both take effect, a key can return to that value after another gateway's write, before the first PUT is answered. No history showed it.
- A rollback, or an undelete of an earlier delete, restores a video without its S3 keys. An S3 delete of its entry then gets 204 and has no effect.
- Under constant uploads of one ID, a change of its public files can conflict for 10 s. Its 503 then blames the metadata majority.
- An S3 PUT that ends before its `Content-Length` stores nothing, but gets 500 if it is small.
