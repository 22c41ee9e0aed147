# No reader sees a write before its marker quorum

## Problem

A write was visible from its commit, and its markers followed. A loss of the catalog in between undid a write that readers had seen
([served_write_is_undone](bugs/served_write_is_undone.md)). The same gap posted purge events early, and lost notices and idempotency keys.
Each had its own patch: repeated markers, checkpoints that bounded them, a scan of all notices, and a check of a delete's duration.

The model excused it by forgetting all answers at each loss. Without that, 20 of 100 random schedules and 7 of 57 saved ones failed.

## Options

| | (a) Store an intent, send markers, commit | (b) Commit with a pending key, send markers, delete the key |
| --- | --- | --- |
| Transactions | 2 | 2 |
| A reader meanwhile | Sees the earlier state | Sends the markers itself, or gets 503 |
| The second transaction | Must prepare the write again, after any move, and may not fail | Deletes one key, which also works in a full shard |
| A second writer | Waits for the first | Commits on top, and publishes both in order |
| A takedown without 5 writable nodes | Has no effect, unless readers check the intent too | Ends playback with 503 |
| Each kind of write | Needs a stored form and code that applies it | Sets `change.markers` |
| Beside v0.7.0 | Needs a format level, so two write paths | Old nodes ignore the key |

Only (b) was built. Its price is that a write whose markers fail makes its video, and the listing page with it, answer 503. That takes fewer than 5 writable storage
nodes in the whole cluster, or for one gateway, fewer than 5 that it reaches. A replacement has written 12 fragments a moment earlier, and the streams of the old version continue.
Expiry would have caused such writes during every storage outage, so each pass first stores a marker without effect, and stops at its first failure.

## Details

- `readComplete` derives the IDs from the keys that it reads, so a new kind of key needs no code. It adds one range read for each ID to the same transaction.
- An absent pending key proves a publication only within one history. A reader that finds one therefore starts again like a write: history, read, publication.
- Reads within a write are not checked. The write ends by publishing all pending writes of its ID, also before a 404 or 412.
- The key is deleted on the request's path. That replaces the final read of the history. Otherwise a read after a write would often send the markers again.
- The key has the markers themselves. Deriving them from the state is what had needed checkpoints and the scan of notices. A large list of public files is therefore in its transaction twice, and the members accept 4 MiB.
- A removal that has its 5 markers but misses its range of nodes is published, and its key moves to `unspread/`. Only takedowns, the purge hook and the controller wait for that.
  At first it stayed pending, and with 29 of 41 nodes drained and paused, every lookup of its ID took 5 s and every upload got 503.
- A write that changes nothing, and a retry that finds its receipt, still repeat the video's markers: v0.7.0 may have committed the first attempt without a pending key.

## Cost

`go run ./test/requestcost ./vodstore` ran v0.7.0 and the later commit alternately on an idle 32-core AMD EPYC VM. That commit also has this release's other changes.

| Request | One client, median in ms: v0.7.0 | `b5562861` | 32 clients, requests/s: v0.7.0 | `b5562861` |
| --- | --- | --- | --- | --- |
| Upload of 16 KiB | 15.8, 18.9, 17.1 | 18.3, 18.7, 23.7 | 415, 407, 371 | 381, 367, 263 |
| Delete | 8.8, 10.2, 9.7 | 11.2, 12.1, 13.3 | 781, 859, 732 | 617, 643, 450 |
| Lookup | 1.21, 1.50, 1.20 | 1.12, 1.17, 1.66 | 7,662, 8,010, 7,116 | 8,034, 6,982, 6,336 |
| Listing of 10 | 3.6, 4.1, 4.0 | 3.6, 3.9, 4.0 | 3,117, 3,185, 2,742 | 3,172, 2,770, 2,417 |

In the last run of the later commit, the VM waited 55 s for its host's processors, against at most 7 s in the others. A write takes about 2 ms longer: a commit, and a read that the
write needed before too. By the medians, deletes lose 21% of their throughput and uploads 10%. Lookups lose 9% and listings 11%, but their ranges overlap.
Deleting the pending keys of concurrent writes in one transaction could recover a part of that, and was not tried.

## Rejected

- Reading the revision before a pending write would keep lookups available. Compaction ends that after minutes, and it would serve a video whose delete is pending.
- One range read over all pending keys of a batch saves operations, but etcd walks the deleted keys of the range until the next compaction.
- `/` as the separator sorts `a-1/` before `a/`, so a listing's page would not be one range.

## What failed

- A first upload whose homes miss their quorum sends its markers to the witnesses too. Its old code repeated the video's state, which publishes pending writes, and would have recursed.
- The expiry first waited for nodes with free space, so a full cluster would never have expired a version. Both were found by reading.
- A gateway that had seen a removal as pending answered 503 until its next poll, even after the publication. A metadata partition showed that in a recorded history, and the model had been given an excuse for it. The request now looks the version up.
- A failed repetition published twice, which doubled its timeout.
- The first version that landed had two holes, both found by reading. The search by name read its pages past the check, which is now in the function that reads any page.
  An empty catalog has the history of one that was never lost and no pending keys, so a paused gateway could have acknowledged a write without markers.
- A model-run test of real processes found two more readers: the report of retained versions, which scans, and the premiere, which a delete removed before its publication.
- The expiry then counted running nodes. The model showed that new nodes do not count until a roster lists them, and real processes that nodes with read-only disks do not. Only a write tells.
  Markers before the expiry's commit would close the remaining milliseconds, but would delete the version of a racing rollback, or end its streams.
- Without checkpoints, a write that changed nothing repeated the patterns of all versions and 90 days of removals. It now omits long patterns of retained versions, and removals older than a day.

## Model runs

| Commit | Seeds | Result |
| --- | --- | --- |
| `60d7c6af` | 0 to 999 | Seed 682 applied a late marker, because two catalogs had drawn one incarnation. A reservation now prevents that. |
| `bb7d969f` | About 560 from 1000 | Passed, and was stopped. |
| `1c4ae297` | 2000 to 2899, 3000 to 3099 | Seed 2774: the model interrupted a reader's publication instead of a write, which is corrected. Seed 2623 still fails, see below. |

Two batches of 100 (from 2800 and 2900) reached a limit of 100 s on a shared machine. The first then passed in 21 s, and the second was not repeated. Load is likely, but a hang was not ruled out.

In seed 2623, 29 nodes of the video's range lacked a removal's marker, and a change of public files got 503. By reading, such a write waits for the range like a
takedown, as it did in v0.7.0, where it repeated the markers of removals. It is a refusal and no wrong answer. The model has no excuse for it.
