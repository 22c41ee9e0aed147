# returned_members_split_catalog

**Found by** a model-run check of the operator's tools.

**Symptom.** After a forced recovery at new addresses, 3 of 5 old members returned and elected a leader. Gateways alternated between two catalogs: acknowledged uploads got 404, and deleted videos were listed.

**Cause.** A replaced member could copy a shard, and the old members' copies of `identity.json` agreed with each other. Gateways kept the addresses of their start.

**Fix.** A member sends a copy only to the process at the requester's address in its own `identity.json`. Clients [follow that file](moved_members_block_rebuild.md).

**Test.** `TestReplacedMemberThatReturnsCompletesNoMajority`.

**Cost.** One status call before a copy. A requester of v0.6.0 is not checked.

**What failed.** The test relied on the old process getting a copy. It now pauses and resumes that process for the checks of Raft, and then restarts it.
