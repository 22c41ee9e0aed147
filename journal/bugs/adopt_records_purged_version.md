# adopt_records_purged_version

**Found by** a model-run check of recovery.

**Symptom.** `adopt` made a version current whose files a concurrent `catalog purge` deleted.

**Cause.** The adoption's transaction compared no key that the purge wrote.

**Fix.** The purge stores the version's removal, and the adoption requires its absence. An adoption also turns its `drained` homes back into draining ones.

**Test.** `TestPurgedVersionIsNotAdopted` and `TestAdoptionRestartsTheDrainsOfItsHomes`.

**Cost.** Two reads of the registry for each adopted version.
