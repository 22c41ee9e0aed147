# A forced recovery has no limit of age

Fixed.

**Found by** the black-box check of the operator's tools for metadata. It found this by reading.

**Symptom.** A disk from over 90 days ago would list the videos again whose markers of deletion have expired.

**Cause.** Only `restore` checked the age of its input.

**Fix.** `catalog recover` refuses a catalog whose last audit and last registration are older than 90 days.

**Test.** `TestForcedRecoveryRefusesDisksThatOutlastTheMarkersOfDeletes`.

**Cost.** The age can be read only once the shards have been forced, so they stay closed. A cluster in which no controller has led for an hour in 90 days is refused too, and needs a restore or rebuild.
