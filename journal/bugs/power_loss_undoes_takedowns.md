# power_loss_undoes_takedowns

**Found by** a model-run check of leads.

**Symptom.** After a power loss of all nodes and a restore, the deletes, hides, purges and rollbacks of the last seconds were undone.

**Cause.** A node acknowledged markers at once, and synced them every 5 s.

**Fix.** `WriteMarkers` returns after the fsync. Concurrent appends share one, and also its error, because Linux reports a failed writeback only once. The roster's directory is synced too.

**Test.** `TestWriteFailsUnlessItsMarkersAreSynced`, `TestAppendsShareOneSyncAndItsError` and `TestMarkersAreAcknowledgedOnlyAfterASyncInTheUploadClass`.

**Cost.** One more disk operation on each of the 12 to 24 nodes of a write, and on the target of each move. They run in parallel, so a write waits for about one.
The table has the medians of three alternating runs of sequential requests, with 12 nodes on one virtual disk. The machine had a load average near 100 on 32 cores, so the runs differ by more than the builds.

| Milliseconds | Without the sync | With it |
| --- | --- | --- |
| Upload of 64 KiB | 52, 44, 56 | 38, 62, 45 |
| Delete | 19, 23, 18 | 17, 27, 21 |
| Upload of 64 KiB, 10 ms injected for each disk operation | 45, 111, 63 | 91, 59, 90 |
| Delete, likewise | 14, 21, 23 | 34, 25, 38 |

All fixes up to `2c5fb80` together were measured likewise on an otherwise idle machine, with 200 requests of each kind in each run:

| Milliseconds | `692b924` | `2c5fb80` |
| --- | --- | --- |
| Upload of 64 KiB | 20.5, 18.0, 20.0 | 22.8, 26.3, 18.9 |
| Lookup | 1.7, 1.5, 1.4 | 2.5, 2.1, 1.6 |
| Delete | 10.1, 11.9, 8.0 | 11.0, 14.1, 11.5 |
