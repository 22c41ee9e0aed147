# renamed_nodes_lose_all_files

**Found by** a model-run check of operations.

**Symptom.** Storage nodes that returned under new names at their old addresses had all their files deleted.

**Cause.** The audit found each file unreferenced on the new node ID, and verified its home at the old ID's address. The new node answered, with that very file.

**Fix.** Every call names the expected node ID in a header, which `handleProcedure` checks. For a redundant copy with the same key as its home, `verifyHome` also requires a node that is up at another address, which covers nodes of v0.6.0, and uses no cached result: one from just before the rename was as wrong. The collector keeps any retired copy that the record in the video's shard names.

**Test.** `TestNodeRefusesCallsForAnotherNode`, `TestFileIsNotVerifiedAsItsOwnReplacement`, `TestCachedVerificationDoesNotRetireFileThatChangedNodes`, `TestRetiredCopyThatARecordNamesIsKept`.

**Cost.** One header, and one batched read of the records whose moved copies are deleted.
