# A running member that lags confirms a majority on old disks

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** Two members returned on old disks beside a third that had been paused during the writes. An acknowledged upload got 404, and a deleted video started.

**Cause.** The paused process was still confirmed, won the election, and confirmed the others. Nobody asked the storage nodes.

**Fix.** A start from a disk first makes the running voters unconfirmed. See [the design](../old-catalog-disks.md).

**Test.** `TestRunningMemberDoesNotConfirmAnOldMajority`.

**Cost.** After a restart of a majority, the remaining member also refuses clients until most storage nodes have answered. The members have one more procedure.
