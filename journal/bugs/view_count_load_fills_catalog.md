# view_count_load_fills_catalog

**Found by** a model-run check of the fix for [view_counts_lost_by_controller_restart](view_counts_lost_by_controller_restart.md).

**Symptom.** `view-counts` took 101 s for 3 million counts and left 482 MB in shard 0, against 10 s and 64 MB with v0.6.0. Both grew quadratically. By extrapolation, 13 million counts would fill the shard.

**Cause.** A request waits for its save, and 100,000 arbitrary IDs change all 4,096 pages. Each request therefore wrote the whole table.

**Fix.** A scattered load is appended to a log, at 10 bytes for each count. The pages replace the log at the hourly decay, or once it has twice their entries. Starts are logged meanwhile, so that a replay does not undo them. The Go client also sends the counts in the order of their pages.

**Test.** `TestScatteredLoadsSaveBytesInProportionToTheirSize`, `TestAcknowledgedCountsSurviveEveryRestart`, `TestViewCountRequestsShareAtMostOnePage`. In the script, 2 million unordered counts take 11 s and leave 32 MB.

**Cost.** A new stored format, which waits until every node is upgraded. A new leader holds the log in memory until it has read the pages.

**What failed.** The first fix only ordered the Go client's requests, which left every other caller.
