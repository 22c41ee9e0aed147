# Repeated restarts empty intact disks

**Found by** a model-run tester of the fix of [staggered_restart_closes_catalog](staggered_restart_closes_catalog.md). No release had it.

**Symptom.** All members were killed just after one had confirmed its history, and twice more before an election. Two replicas were empty, and the catalog needed a forced recovery.

**Cause.** A superseded replica starts empty beside the later log. After another restart it looked like a lost disk, so the next one was emptied too, and neither could complete a majority.

**Fix.** The replica records that it was emptied. While its log is still the initial one, it may start empty again, beside a log that is at least the one for which it was emptied.

**Test.** The cases with `emptied` in `TestStartAfterAChangeOfMembers`, and `test/repro/repeated_restart_empties_intact_disks.py`.

**Cost.** One field in the replica's status and file.

**Remainder.** A crash between the emptying and that record was [a bug of its own](crash_at_discard_closes_catalog.md).

**What failed.** The first attempt looked for a zero position, but an emptied replica has the initial one and no incarnation. Writing the record first would give the old log a later position after a crash.
