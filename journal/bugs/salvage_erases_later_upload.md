# A salvage erases a later upload

**Found by** a model-run tester of the changes to the salvage.

**Symptom.** An erasure was known only to retired nodes. After the rebuild a client uploaded a version, and rolled back. The salvage destroyed both versions.

**Cause.** An erasure of the current version was applied to the whole ID.

**Fix.** If a replaced version has followed the lost delete, the salvage makes it current first, and then purges only the erased ones.

**Test.** The cases with `upload rollback` in `TestSalvageKeepsTheRestrictionsOfBothHistories`.

**Cost.** The version that the client had replaced plays again.

**Open.** If the client has also deleted the video, the later upload is lost with that entry of the trash. The tester saw that before the fix, which does not cover it. It has no test.

**What failed.** The first attempt took the erasure's order from the erased record. The rollback had raised that above the upload's.
