# A restore that was interrupted at its end could not be repeated

**Found by** a model-run check of the operator's procedures, which killed commands at random times.

**Symptom.** The repeated `catalog restore` failed with "expected an empty catalog", and told the operator to initialize the members again.

**Cause.** The restore's last write removes the key that identifies it. The command then still waits for the members to store the incarnation, and can fail there.

**Fix.** The rebuild's state names the backup. Until that rebuild ends, a restore of the same backup verifies the file and succeeds without a write.

**Test.** `TestCompletedRestoreCanBeRepeatedUntilItsRebuildEnds`.

**Cost.** One optional field in `c/rebuild`. A controller of v0.6.0 drops it, and the repetition is then refused as before.
