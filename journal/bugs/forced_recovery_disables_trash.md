# A forced recovery from disks before an upgrade disables the trash

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** After a recovery from snapshots of v0.7.0, a delete was final and a withdrawal got 409, although every process ran the new release.

**Cause.** The old disk registered the storage nodes at format level 4, and a node that the controller polls never registered again.

**Fix.** A storage node registers again in each incarnation, which also corrects its zone. A forced recovery raises the levels to that of v0.8.0, for the nodes that are down.

**Test.** `TestForcedRecoveryDiscardsFormatLevelsFromBeforeAnUpgrade` and `TestNodeRegistersAgainInALaterIncarnation`.

**Cost.** One registration for each storage node after each rebuild.
