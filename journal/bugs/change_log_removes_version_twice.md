# change_log_removes_version_twice

**Found by** a checker of recorded requests that replays the change log by the manual of v0.8.0. No release had it.

**Symptom** The log had `expire` and later `purge` for one version, so a replay removed a version that it did not have.

**Cause** A purge [logs the versions that had expired](purge_entry_lacks_version.md), so that an exporter erases its copies. They were ordinary entries.

**Fix** They have a flag, and a page has them in `purges_after_expiry` instead of `changes`. The exporter and the mirror read both lists.
An expiry is recorded only after the upgrade, so no gateway of v0.8.0 reads the flag.

**Test** `TestRepeatedRestoreFollowsTheExport` has the case on processes, and `TestPurgeOfExpiredVersionsLogsEachVersion` in virtual time.

**Cost** An exporter of v0.8.0 does not see these entries, as before the upgrade. `vodstore changes` prints them only with `--json`.

**Rejected** A new operation or an entry without a version would be in the list that those programs replay. A query parameter would get 400 from a gateway of v0.8.0.

**What that checker still reports** It models the trash of v0.8.0. A hide or a withdrawal of a video in the trash now succeeds, a repeated delete is logged without a second purge event, and an upload inherits the bounds that it does not name, also from the trash.
Those are the fixes of [undelete_undoes_later_takedown](undelete_undoes_later_takedown.md), [s3_replacement_ends_withdrawal](s3_replacement_ends_withdrawal.md) and [upload_with_end_date_lifts_embargo](upload_with_end_date_lifts_embargo.md).
With those rules in its model, this bug was its only finding in 22,596 requests under 74 faults.
