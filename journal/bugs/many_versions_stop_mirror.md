# many_versions_stop_mirror

**Open.** This is the remainder of [large_snapshot_stops_mirror](large_snapshot_stops_mirror.md), found by reading its fix. It has not been run on processes.

**Symptom** An ID is overwritten every 20 s for 90 days. Its snapshot then exceeds 16 MiB, so the standby gets none of its takedowns, and refuses viewers once its lease has ended.

**Cause** A snapshot names every retained version, and every version that was removed in 90 days. An expiry takes 34 bytes.

**Attempt** Sending the patterns in parts leaves these lists whole, because the receiver decides from the absence of a version too. Omitting old expiries would end a purge by v0.8.0, which only the expiry records.
A fix needs the receiver to name its versions first, which was not built.

**Test** `TestSnapshotOfManyRemovedVersionsFitsARequest` is expected to fail.
