# purge_entry_lacks_version

**Found by** the checker of recorded requests, which ended with a missing key. The fix of [repeated_restore_retains_purged_version](repeated_restore_retains_purged_version.md) caused it, so no release had it.

**Symptom** A purge of versions that had expired logged one entry without `version`, which every other purge has.

**Fix** It logs one entry for each version.

**Test** `TestPurgeOfExpiredVersionsLogsEachVersion`.

**Cost** Such a version appeared as expired and then as purged, which was [a bug too](change_log_removes_version_twice.md).
Logging nothing was rejected, because an exporter would learn of the purge only at its next comparison.
