# An adoption with a slow clock destroys the replaced version

Fixed.

**Found by** the black-box check that followed up earlier fixes.

**Symptom.** On a machine that was 8 days behind, the replaced version was retained until yesterday, and destroyed within 10 s.

**Cause.** The `catalog` commands took deadlines and orders from their wall clock.

**Fix.** `adopt`, `purge` and `salvage` synchronize with the cluster's time first.

**Test.** `TestCatalogCommandsUseTheTimeOfTheCluster`.

**Cost.** They fail unless one node's clock agrees, or two others answer.
