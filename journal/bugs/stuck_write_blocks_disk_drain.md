# A write that was stuck on a replaced disk blocked a later drain

**Found by** a reading during the black-box check of disks and repair.

**Symptom** In a package test, a disk with a write from before its outage stayed `draining`.

**Cause** The count of a disk's writers included those that never return from its predecessor.

**Fix** Each period of availability has its own count. A writer of an earlier one cannot commit to a draining disk.

**Test** `TestDrainDoesNotWaitForAWriteFromBeforeAnOutage`, which failed without the fix.

**Cost** None.

**What failed** Nothing that was run.
