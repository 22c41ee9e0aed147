# One metadata member's answer sufficed to delete files

**Found by** reading the fix for [diverged_member_loses_uploads](diverged_member_loses_uploads.md). It was shown only in tests.

**Symptom.** The controller deleted files for a retirement, a tombstone or an expiry that only one of three members held.

**Cause.** A scan reads one member. Its checksums cover neither its memory nor damage from before the upgrade, and the members' comparison needs a majority of upgraded others.

**Fix.** The controller reads each such entry from all members, and acts once a majority has confirmed it (`catalog/confirmation.go`). Otherwise the pass fails and is repeated.

**Test.** `TestEvidenceOfOneMemberDeletesNothing` and `TestTombstoneOfOneMemberFailsTheScan`.

**Cost.** One read on each member for 120 retirements or tombstones, and for each expired version. A controller that reaches only a minority deletes nothing.

**Limits.** One member still acknowledges a write. A diverged member of v0.6.0 can acknowledge a commit that the majority has rejected, and whose files it then retires.
