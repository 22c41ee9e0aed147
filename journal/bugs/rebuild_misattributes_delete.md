# rebuild_misattributes_delete

**Found by** a model-run tester of the core.

**Symptom.** During a rebuild, `legal` deleted a video and `script` repeated that. The trash named only `script`, so `undelete --deleted-by script` published the video.

**Cause.** Each delete replaced the ID's takedown, and the rebuild's merge of markers kept one deleter too.

**Fix.** Both use one merge, which keeps the first deleter, records the other as a [repetition](undelete_undoes_later_takedown.md), and lets an erasure stand.

**Test.** `TestDeletesDuringARebuildKeepBothDeleters`, with and without a second loss. It failed before.

**Cost.** One more read for a delete during a rebuild.
