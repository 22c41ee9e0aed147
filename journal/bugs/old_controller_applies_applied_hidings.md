# old_controller_applies_applied_hidings

**Found by** a model-run check of mixed clusters.

**Symptom.** An upgraded controller died during a second rebuild, and a standby of v0.6.0 completed it. A poster that an acknowledged list had made public was hidden, and so was one that had been hidden and published again.

**Cause.** A rebuild restores applied hides and lists under `hiding/`. v0.6.0 stores only pending hides there, and hides the patterns of every key.

**Fix.** The catalog stores an applied one's patterns in a field that v0.6.0 ignores. Markers are unchanged.

**Test.** `TestEarlierReleaseReadsOnlyThePatternsOfPendingHidings`.

**Cost.** None. That controller still deletes the keys, so their markers are not renewed until the next rebuild restores them.
