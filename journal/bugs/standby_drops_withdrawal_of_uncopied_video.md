# A standby drops the withdrawal of a video that it has not copied

**Found by** a model-run tester of the changes to the second site.

**Symptom.** The primary withdrew a video whose bytes the standby lacked. After a promotion, a new upload of that ID played. So did the undelete of a video that had been withdrawn in the primary's trash before its ID got another upload.

**Cause.** Without a current version, a standby took the availability only from a source that had none either.

**Fix.** It stores the source's availability in the ID's deny list, and an upload inherits it. The value names the ID's last delete and ends with the next, so it cannot outlast the copied video. The trash is restricted in that case too.

**Test.** `TestPromotedSiteKeepsTheWithdrawalOfAnUncopiedVideo`.

**Cost.** The mirror makes one more write for each new video with a withdrawal or period. An upload reads one more key in its existing transaction. v0.8.0 ignores the field.

**What failed.** The availability that is held for a deleted video could not be reused. It needs the record of a delete, and a false one would have reached the failback.
