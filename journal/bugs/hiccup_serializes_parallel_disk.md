# hiccup_serializes_parallel_disk

**Found by** a model-run tester of the speed changes. `62239b2b` caused it, so no release had it.

**Symptom** After one stall of 2 s, 10 of 12 parallel disks with 12 ms reads dropped from 8 channels to 1, for an hour.

**Cause** A hiccup delays all running reads, and each counted for up to 200 ms times their number. That doubled the mean time of concurrent reads, which is the sign of a serial disk.

**Fix** A serial disk ends reads at regular intervals, and one with a hiccup ends none. Reads that overlap such a gap are ignored.
A read that is slow by itself counts for at most twice the time that the reads beside it could have delayed it.

**Test** `TestHiccupsLeaveADiskItsChannels`. In the script, all 12 disks kept their channels.

**Cost** None measured.

**What failed** The test first passed without the fix: at full load the mean recovers within the second before the next measurement. Its hiccup now ends just before one.
A median was rejected, because a disk that reorders its queue has a median far below its mean.
