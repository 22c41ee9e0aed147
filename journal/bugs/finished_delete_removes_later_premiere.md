# finished_delete_removes_later_premiere

**Found by** a model-run check of a cluster with two releases.

**Symptom.** Through a gateway of v0.6.0, a client deleted a video, uploaded its ID again and announced a premiere. About 3 s later the premiere was gone.

**Cause.** An upgraded controller repeats the removal of the premiere after every delete. v0.6.0 stores no `VideoCreatedAt`, and the zero time preceded every deletion.

**Fix.** Only the request that has just committed the delete removes such a premiere beside a current video. The controller and retries keep it, as v0.6.0 does.

**Test.** `TestFinishedDeleteKeepsALaterPremiereOfAnEarlierRelease`.

**Cost.** A premiere that v0.6.0 stored survives a delete if the gateway dies after the commit, and the ID is uploaded again before the controller finishes the delete.
