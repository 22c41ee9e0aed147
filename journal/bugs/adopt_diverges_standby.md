# An adoption on a standby diverges from the primary

Fixed.

**Found by** a model-run tester of the operator's tools.

**Symptom.** After `adopt --all` on a standby, the primary's file links got 404 there, and a video that the primary had deleted played.

**Cause.** The command has no actor, so it skipped the standby's refusal of writes, and made interrupted transfers current.

**Fix.** `adopt` refuses on a standby, and advises `purge`.

**Test.** `TestStandbyAdoptsNothing`.

**Cost.** None.
