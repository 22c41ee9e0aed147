# A replaced disk stayed failed, with an outdated cause

**Found by** the black-box check of the operator's workflows.

**Symptom** After the steps of the runbook, the new directory belonged to root. The node kept reporting "no such file or directory", and a second `storage format` did not help.

**Cause** The runbook omitted the `install` command of the installation. An outage kept its first cause. A repeated format returned before it set the owner of `storage.json`.

**Fix** The runbook has the command, a repeated format sets the owner, and each failed attempt to reopen a disk replaces the cause, which is logged when it changes.

**Test** `TestUnavailableDiskReportsItsPresentCause` and `TestInterruptedReservationLeavesADirectoryOfTheOwner`, which failed without the fix. The script passes.

**Cost** A hung disk that is then unmounted, or returns errors, becomes `failed`, so its repair no longer waits for the delay.

**What failed** Nothing that was run. `storage format` cannot know the node's user, so it still cannot refuse a directory of root.
