# demotion_discards_resumable_upload

**Found by** reading, and shown on processes by a model-run tester of the second site. v0.8.0 has it too.

**Symptom.** The site was demoted during the last `PATCH` of a tus upload, which got 409. After a promotion had canceled the switch, `HEAD` got 404: the acknowledged bytes were gone.

**Cause.** Each refusal below 500 ends an upload. Keeping the bytes would not have sufficed, because a 409 is also stored as the result of the idempotency key.

**Fix.** That `PATCH` gets 503, so the upload stays and nothing is stored for its key. The client's next request gets the standby's 409, as if the demotion had preceded the chunk.

**Test.** `TestEncoders/DemotionDuringTheLastChunk`, which failed without the fix, and the script of this name.

**What failed.** `errors.Is` did not find the cause, because `Ingest` has already turned it into a problem. The check compares the text.
