# A takedown does not mark the event of an earlier failed one

**Found by** a model-run check of the fix for [repeated_takedown_loses_purge_event](repeated_takedown_loses_purge_event.md).

**Symptom.** A purge committed without markers and got 503. Its repetition also purged a later version, and the catalog was lost at once. Only the later version's event was posted. It has the same `path_prefix`.

**Cause.** A purge or hide that changes something marks only its own notices. Garbage collection marks the others of a purge after about 5 s.

**Rejected.** A scan of the shard's notices in every takedown makes bulk takedowns quadratic while the hook fails. An index by video ID needs a new format.

**Fix.** The notice's marker is in the [pending write](../pending-writes.md), which every later write of the video publishes first.

**Test.** `TestPurgeMarksTheNoticeOfAnEarlierFailedPurge` failed before.
