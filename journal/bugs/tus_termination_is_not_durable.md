# tus_termination_is_not_durable

**Found by** reading. It was not shown with a power loss.

**Symptom.** After a power loss, an upload whose `DELETE` had got 204 could exist again, and a client could complete it.

**Cause.** The files were removed without an fsync of their directory.

**Fix.** A termination fsyncs the directory, and gets 503 if that fails.

**Test.** `TestTerminationIsDurable`, which failed without the fix.

**Cost.** One fsync for each termination.
