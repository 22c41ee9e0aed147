# invalid_root_page_crashes_member

**Found by** the damage test of the etcd adapter.

**Symptom.** An invalid root page of an open database ended the member, with all its shards, or blocked a replica until the process was ended.

**Cause.** The commit hook and etcd's monitor of the storage version read the page unguarded. A guarded read left etcd's mutex of the bucket cache locked.

**Fix.** Those reads are guarded, and the adapter fills the bucket cache itself. A commit that meets the damage is [discarded](read_fault_in_write_closes_sole_member.md). The replica then stops and is replaced like any damaged one.

**Test.** `TestInvalidRootPageIsReportedAsDamage`.

**Cost.** More unexported fields of etcd, three of which are looked up in each read transaction.

**What failed.** A cycle of pages still ended the process: bbolt's search recurses without a limit, and Go cannot recover from a stack overflow. The limit seemed to belong in bbolt.
The adapter now follows each cursor's path through the mapped pages first, to a depth of 64 (`TestPageCycleInAnOpenDatabaseIsReportedAsDamage`). That repeats each binary search; its cost was not measured.

An invalid page that only bbolt's commit reads still ends the process, such as the sibling with which it merges a shrunken page (`TestInvalidPageThatOnlyACommitReadsIsReportedAsDamage`). Its restart finds the damage.
Two fixes were only read against the sources. The commit hook could commit under a guard, but etcd ends its read transaction after the hook, so a commit that enlarges the mapping would deadlock.
Checking the neighbors of each deleted key's pages would slow compactions, and miss an invalid overflow count, which the commit reads when it frees a page.
