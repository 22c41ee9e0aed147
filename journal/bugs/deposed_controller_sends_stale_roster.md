# A deposed controller could remove new nodes from the roster

**Found by** a model-run reading of the code. Only a unit test showed it; 10 pauses of a real controller did not.

**Symptom.** A node that had joined under the successor left the stored rosters, so a rebuild would not have waited for it.

**Cause.** The controller combined its outdated view with the current `LastAssignedNodeID`, which makes a missing name count as removed.

**Fix.** It checks the fence after it has read that ID.

**Test.** `TestDeposedPublisherRemovesNoLaterNodeFromTheRoster`.

**Cost.** One read for each change of the roster.
