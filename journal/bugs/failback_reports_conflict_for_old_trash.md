# failback_reports_conflict_for_old_trash

**Found by** a model-run tester, in 5 of 200 random histories.

**Symptom** A failback reported that the former primary had changed a deleted video, although it had written nothing.

**Cause** A version in its trash that was never copied counted as new.

**Fix** Versions in the trash do not count. A new delete is reported by itself.

**Test** `TestUncopiedTrashCausesNoConflict`. **Cost** None.
