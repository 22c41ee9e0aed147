# Checking read replicas, forwarding and the new rebuild

**Problem.** v0.6.0 serves bytes from three new places (read replicas, pinned flash, another gateway), deletes in another order, and rebuilds the
catalog in another way. `test/faults` passed without showing that it reached any of them. The [method](fault-checking.md) is unchanged.

## What was added

| Addition | Why |
| --- | --- |
| Required counters | The unchanged test did make replicas, but nothing would have noticed their absence |
| Corruption of up to all replicas and their nodes' flash at once, beside 4 impaired nodes | Replicas never count for durability, so this must be harmless. The history detects a mutant that skips their checksum |
| View counts that reorder every 20 s, and videos that become popular before their delete | Replicas are displaced and deleted while they are read |
| Three gateways edit one title | Each part is added once and removed once, so two comparisons of times replace a search for a linearization |
| Repeated imports of a growing bucket, with deletes in between | A run is recorded as an upload of its new key only. A video that returns is then an ordinary violation |
| Restores with 8, then 16, then 20 nodes, from the latest backup, the oldest or none | Before, all nodes started at once with the latest backup |
| The upgrade runs on hard disks | It requires that no replica exists before the last node is upgraded, and that one is read afterwards |

## Bugs in the product

The first three came from reading, and the random runs could not have found them.

| Bug | Found by | Outcome |
| --- | --- | --- |
| A delete had begun to retire the current version first. If its gateway died then, 600 of 600 retained versions kept playing, and a new upload could roll back to one. With a paused gateway, the delete returned 204 and a deleted version was current | Reading the new order, then a script. The checker's model allows a failed delete to leave retained versions | Fixed; `TestInterruptedDeleteIsFinishedAndSparesLaterUploads` |
| A backup older than the deletion markers was restored without a word, and would revive videos | A caveat in recovery.md | It needs consent (`bf01f45`) |
| Two minutes after a takedown, a gateway forgot it. Without a metadata majority, `/play-authorization` then changed from 403 to 204. v0.5.0 has the same code | Reading `IsRemoved`, then a script. The editors request deleted segments only after 10 s | Fixed in `1fadb53` |
| A rebuild of 881 versions with 4 late nodes took 170 s. Its first pass failed after 135 s, on conflicts with clients' deletes | `AllFeatures`, seed 8105. The four rebuilds' last passes took 2, 0.6, 9 and 28 s | `313edd7` retries one video at a time. The slowest later pass took 35 s |
| nginx served two deleted segments through a healthy gateway, 11 s after the delete | The final run with seed 8105. Both took the 1 s of `lookupTimeout`, and another gateway had just restarted and lost metadata. `authorize` forwards whenever the version is not open, and the owner allows the request if its lookup fails | Open. The sender should consult its own removals first, and an owner without an answer should decline |
| A flipped bit was not found within 3 minutes, on a disk that had just hung | The same seed. After a hang of 12 s the scrub was 10 to 100 times slower for up to a minute, in v0.5.0 too. The full 3 minutes were not reproduced | Open. Probably the hung operation inflates the service time from which the scrub's delay follows |
| Four `PATCH` requests got 409 or 400, the [known race](fault-checking.md) with an interrupted chunk | Both long final runs. No earlier run had it, and the reason is unknown | Open |

Metadata members are not in the registry, so replicas are made even if they still run v0.5.0. Tried by hand, repair and a drain stayed correct, but the members fell
back to scans of the whole shard. The documented order upgrades them first.

## Bugs in the new checks

| Report | Cause | Change |
| --- | --- | --- |
| `import` failed during a rebuild | Its first request has only the ordinary retries, so that a wrong `--gateway` fails early. cli.md promised 6 hours | That failure needs a fault of each of its gateways, and the document is corrected |
| One download "matches no upload" | An import is acknowledged without a record, and the listing after it had failed. Its hash equalled that of the other 236 | The bytes are compared with the import |
| One file remained on flash | The cache's own `state` file | It is allowed |
| 15 files were "deleted too early" a second after a restore | Their node had been drained a minute earlier, and 4 nodes were unread in the rebuild, so records named the old homes. The test allowed that only for the backup's records | It allows it for files that were absent before the restore |

## Runs before the final commit

None has a lost write or a wrong byte.

| Run | Commit | Faults | Result |
| --- | --- | --- | --- |
| `AllFeatures -duration 15m -seed 8102` | `86dacd0` | 828 | The first three bugs of the checks |
| `Local -duration 10m -seed 8103 -clients 40 -client-pause 300ms` | `4fb5415` | 583 | Passed |
| `AllFeatures -duration 9m -seed 8104` | `fe41691` | 503 | The first and the third |
| `AllFeatures -seed 8106` with six rounds of 20 s | `c38f0f9` | 171 | The same |
| `AllFeatures -duration 12m -seed 8105` | `2704e9f` | 697 | The first and the fourth, and the slow rebuild |
| `Local -duration 5m -seed 8107`, with one gateway and half of the storage nodes on `a4af35a` | `2704e9f` | 311 | One temporary file remained on an old node, as fixed in `5b0cc60` |

In the first, 15 of 94,792 segments on unimpaired gateways took over 2 s, and the slowest 6.1 s.

## The last runs of v0.5.0

| Run | Commit | Faults | Requests | Result |
| --- | --- | --- | --- | --- |
| `AllFeatures -duration 18m -seed 4711` | `1e9139b` | 1,059 | 219,904 | Passed |
| `AllFeatures -duration 24m -seed 4711` | `a0ced79` | 1,314 | 271,083 | **Failed**: one file leaked. During rebuilds, ready gateways failed 398 requests (readiness is fixed in `1e9139b`), nginx served 2 deleted segments, and 2 records each lacked one home |
| `Local -duration 30m -seed 60317 -clients 40 -client-pause 300ms` | `a0ced79` | 1,715 | 389,222 | **Failed**: one file leaked |
| `External -duration 390s` on 11 VMs, with power losses and partitions | `a0ced79` | 11 | 237,762 | Passed |

Both leaks cost only space, and are fixed in `5b0cc60` and `2de5efb`.
