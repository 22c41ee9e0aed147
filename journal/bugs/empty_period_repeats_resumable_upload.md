# empty_period_repeats_resumable_upload

**Found by** a model-run tester of the fixes, before any release had it.

**Symptom.** A resumable upload whose bound would leave an empty period was sent 22 times before it failed.

**Cause.** [That refusal](upload_with_end_date_lifts_embargo.md) is 409, which in tus means a wrong offset.

**Fix.** tus answers it with 422.

**Test.** `TestEmptyPeriodIsNoConflictOfOffsets`, which failed before.

**Cost.** None. The file is still sent once before the refusal.
