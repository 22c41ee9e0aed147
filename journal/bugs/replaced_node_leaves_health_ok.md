# Health was ok after blank nodes had replaced retired ones

**Found by** a model-run check. Five of 12 nodes were declared lost and returned. Each was then erased and started again, as soon as health counted no missing fragment.

**Symptom.** Health never counted one. After the fifth node it was `ok`, and every video got 503.

**Cause.** The repairer scans the records of a node that it has seen down. A blank node took the retired node's registration within a second, and an unregistered node had no condition.
With slower steps, a second bug showed: the only spare node received the fragment of a leaving node, and the missing one stayed missing.

**Fix.** A node that leaves the registry without a drain counts as lost for the rest of the term. Repairs choose their targets before drains.

**Test.** `TestFragmentsOfANodeThatLeavesTheRegistryAreCountedAsMissing` and `TestOnlySpareNodeReceivesTheMissingFragmentInsteadOfADrainingOne` failed before.
