# member_name_blocks_removal

**Found by** a model-run check of the operator's tools.

**Symptom.** A storage node had the name of a metadata member, as when both are named after their host. It started, but `node drain`, `maintenance` and `remove` got 400. Such a gateway could not be removed either, so health stayed `warning`.

**Cause.** Members are not in the node registry, which therefore accepts their names. The gateway refused these names before it read the registry, and `drain --wait` watched the first node with the name.

**Fix.** A member's name is refused only if no other node has it, and `drain --wait` ignores members.

**Test.** `TestStorageNodeWithTheNameOfAMemberCanBeRemoved`, `TestDrainWaitIgnoresAMemberWithTheSameName`.

**Cost.** The refusal of a member's name needs the catalog.

**Rejected.** Refusing the registration would stop such nodes at their upgrade.
