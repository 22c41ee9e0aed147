# Two initialized replacements opened a stale catalog

**Found by** a model-run check of operations.

**Symptom.** Two members lost their disks and got `catalog init` again. The stale third member's catalog then served, without an upload and with a deleted video.

**Cause.** `decideStart` counted an initialized replica as one with data.

**Fix.** It counts as empty once any member's log has a commit, so the members wait for a forced recovery.

**Test.** `TestInitializedReplacementsCompleteNoMajority`.

**Cost.** One optional field in a member's status.
