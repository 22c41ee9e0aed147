# audit_reports_new_video_unreadable

**Found by** a model-run sampling of the status during `AllFeatures`, which looked for starved repairs.

**Symptom.** In 37 of 132 samples, on saturated cores, the status counted up to 6 versions with all 12 fragments missing. No video was unreadable.

**Cause.** An audit reads the inventories and then the records. Every file of a video that is committed in between looks absent,
and counted as missing until a repair task had checked it.

**Fix.** The audit still queues that task, but leaves the count to it if the version was created after the audit began, or up to 10 s before, and has no count yet.

**Test.** `TestUploadDuringAnAuditIsCountedOnlyAfterItsFilesAreChecked` fails without the fix.

**Cost.** Files that a video really loses in its first 10 s are counted one task later.

**What failed.** Records have no revision, so the rule uses `CreatedAt`. By reading, the false count remains possible until the task runs
for a conversion, which keeps its origin's time, for an upload whose last sync takes over 10 s, and for one fragment of a concurrent move.
The first version also applied to a version that had a count. A node that loses a file starts a new session, which invalidates its checks. The next audit then lowered the count
of an unreadable video and cleared `stale`, for up to about a second (`TestAuditCountsAbsentFilesOfANewVideoWithConfirmedDamage`). A new version that really lacks a fragment can now be counted too high until its task runs.
