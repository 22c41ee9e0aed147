# A salvage failed for a lost erasure of the trash

**Found by:** The first runs of `TestTakedownsHoldOnEveryPath`.

**Symptom:** After a lost `delete --erase`, `catalog salvage --apply --all` applied the delete, and then failed: the
version was in the trash. It stayed restorable.

**Cause:** A salvage destroyed no entry of the trash, because the lost purge may have followed an upload that was not
salvaged.

**Fix:** It destroys an entry whose removal followed its delete.

**Test:** Four cases of `TestSalvageKeepsTheRestrictionsOfBothHistories`, and `TestTakedownsHoldOnEveryPath`.

**Cost:** None.
