# recovered_versions_lose_their_order

**Found by** a model-run check of the operator's tools.

**Symptom.** After lost nodes had returned with several versions of an ID that was uploaded again, `rollback` selected an arbitrary one.

**Cause.** The rebuild raised all of them to the same order, that of the new upload.

**Fix.** Each also gets an offset for its rank. Within the orders of one commit, the listing puts the version with the later `FirstCreatedAt` first.
Adopted versions shared one order too, and are now listed by `CreatedAt`.

**Test.** `TestVersionsOfReturnedLostNodesKeepTheirOrder`, `TestAdoptedVersionsAreListedNewestFirst`.

**Cost.** The ranks end at about 1,000 versions of one ID.

**What failed.** Breaking ties by `CreatedAt` ignores earlier rollbacks.
