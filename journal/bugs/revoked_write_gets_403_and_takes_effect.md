# revoked_write_gets_403_and_takes_effect

**Found by** a model-run tester of the fixes, before any release had it.

**Symptom.** 4 of 40 overwrites got 403 during a revocation, and replaced their video.

**Cause.** The revocation cancels the request with its 403 as the cause. An unconfirmed commit wrapped that, and the wrapped status won.

**Fix.** An unconfirmed commit never takes the status of its cause, on any protocol.

**Test.** `TestUnconfirmedCommitIsNoRefusalWhateverHasInterruptedIt`, which failed before.

**Cost.** None.
