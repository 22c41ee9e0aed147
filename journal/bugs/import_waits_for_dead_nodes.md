# import_waits_for_dead_nodes

**Found by.** A model-run tester of this round's S3 and import changes.

**Symptom.** With 5 of a video's nodes dead and being drained, `import --replace` retried 503 instead of storing the video again.

**Cause.** Only a removed node counted as a loss, and a node cannot be removed before its drain ends.

**Fix.** A node that is down and draining or drained counts as a loss too.

**Test.** `TestUnreadableVideoIsNotSkipped` in `test/operations`.

**Cost.** If such nodes return, the video was stored again needlessly, with the same bytes.

**What failed.** Storing the video after any 503 was rejected: an outage would copy a whole library.
