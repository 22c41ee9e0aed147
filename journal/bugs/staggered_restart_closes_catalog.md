# A staggered restart closes the catalog

**Found by** a model-run tester of the check of [old disks](../old-catalog-disks.md). No release had it.

**Symptom.** Both followers restarted on intact disks during writes, and the leader just after them. The followers took their disks for old, and the shard needed a forced recovery.

**Cause.** The leader's uncommitted entries lay beyond the position of the restart, so it superseded its own followers. They then counted as empty, which left no majority.

**Fix.** A superseded replica starts empty beside the later log, and only if it has no write of its own. The comparison can still be wrong, but then costs only a copy.

**Test.** The cases of superseded replicas in `internal/metadata/server/startup_test.go`. The tester's script closed the catalog in 6 of 7 runs before, and in none of 24 restarts afterwards.

**Cost.** A needless copy of the shard after some restarts.
