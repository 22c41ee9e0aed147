# A former primary misses takedowns in silence

**Found by** the model-run black-box check of the second site.

**Symptom.** It served a deleted video and acknowledged uploads, and no site said so.

**Cause.** A primary has no lease, because it cannot tell a dead standby from a promoted one.

**Fix.** The miss itself remains. The promoted site's health warns until a mirror has seen its predecessor as a standby, or `site forget` gives that up.

**Test.** `TestHealthOfAPromotedSiteReportsItsPredecessor`. `TestFormerPrimaryStopsServingWhatItsSuccessorHasDeleted` is expected to fail.

**Cost.** After `site demote` alone, the warning stays until the failback starts.
