# tus_head_does_not_end_patch

**Found by** a model-run check of the clients.

**Symptom.** A `HEAD` sometimes failed to end an abandoned `PATCH`, and the upload was locked for 60 s.

**Cause.** tusd interrupts a request once, which is lost before the body's first read, or if a read renews the deadline.

**Fix.** The gateway interrupts chunks itself, with a read deadline that stays expired. A first attempt also kept tusd's interruption, which has a data race at that moment.

**Test.** `TestHeadEndsAChunkThatHasNotStartedToRead`.

**Cost.** None.
