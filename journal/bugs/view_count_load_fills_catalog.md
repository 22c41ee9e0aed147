# view_count_load_fills_catalog

**Found by** a model-run check of the fix for [view_counts_lost_by_controller_restart](view_counts_lost_by_controller_restart.md).

**Symptom.** `view-counts` took 101 s for 3 million counts and left 482 MB in shard 0, against 10 s and 64 MB with v0.6.0. Both grow quadratically.
By extrapolation, 13 million counts reach the quota of 8 GiB before the hourly compaction, and the shard then refuses uploads and deletes.

**Cause.** A request waits for its save, and 100,000 arbitrary IDs change all 4,096 pages. Each request therefore wrote the whole table.

**Fix.** The Go client, and so the command, sends the counts in the order of their pages.

**Test.** `TestViewCountRequestsShareAtMostOnePage`.

**Cost.** Two temporary copies of the list in the client. It is still open for a program that sends the requests itself, and for the client of v0.6.0.
