# A second salvage withdraws a published video

**Found by** a model-run tester of the changes to the salvage. No release had it.

**Symptom.** A lost upload had inherited a withdrawal, which a client ended after the rebuild. The second salvage withdrew the video again.

**Cause.** The first had retained the upload. Its marker then counted as the catalog's state at the time of that upload, and hid the withdrawal which the catalog had known.

**Fix.** That marker is skipped.

**Test.** The case with `publish upload` in `TestSalvageKeepsTheRestrictionsOfBothHistories`.

**Cost.** None.
