# salvage_misorders_writes

**Found by** a model-run check of salvages.

**Symptom.** A salvage repeats a lost delete although a client has undeleted the video since. After a lost rollback and a lost upload, `vodstore rollback` publishes the version that was rolled back.

**Cause.** No record says when a video was undeleted, so the lost delete was compared only with its creation. A rollback that an upload had superseded was dropped, although it decides which version was replaced last.

**Fix.** The salvage looks for a client's undelete since the rebuild in the change log, and then records the delete without applying it to that video. A lost video that was deleted beside the undeleted one goes to the trash.
A superseded rollback is listed, and raises its version above the other replaced ones without publishing it.

**Test.** The last 11 of `salvageCases`, and the script of this name.

**Cost.** One scan of the change log for each undeleted video with a lost delete. [The record has the time too](salvage_repeats_undone_delete.md), because the log lasts only until a rebuild or for 30 days.

**What failed.** Only skipping the delete passed until the test rebuilt the catalog again, which drops the change log: the next salvage deleted the video.
Inferring the undelete from the absence of an earlier marker was rejected, because a missing marker would then undo a takedown. So was a real rollback before the upload: after an interruption it would supersede that upload.
