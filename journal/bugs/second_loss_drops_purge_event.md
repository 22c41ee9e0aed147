# A second loss of the catalog dropped a purge event

**Symptom.** A video was deleted during a rebuild, and uploaded again after it. If the catalog was lost before the controller had sent the notice's marker, no event was posted.

**Cause.** A rebuild derived the event of such a delete only for the ID's newest version.

**Fix.** It takes the newest of the versions that precede the delete.

**Test.** `TestEventOfADeleteDuringARebuildSurvivesAnUploadAndASecondLoss` failed before. The model never required an event for a delete during a rebuild, and now does.
It does not find this bug, because its controller sends the marker in no time.
