# Creating a metadata database sometimes ended the process without a message

**Found by** tests under heavy load. It was in no release.

**Symptom.** `catalog init`, `up` and tests ended with exit status 1 and no output.

**Cause.** etcd's backend commits on a timer. The commit hook of `checkedBackend` read the meta bucket before `prepareDatabase` had created it, and etcd then calls `Fatal` on a logger that discards its output.

**Fix.** `openDatabase` creates the buckets before it installs the hook.

**Test.** `TestNewDatabaseCanCommitImmediately`.

**Cost.** None.
