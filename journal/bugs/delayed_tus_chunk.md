# A PATCH at the offset that HEAD had reported got 409

**Found by** a model-run reading of the project's history.

**Symptom.** An abandoned chunk arrived whole after the `HEAD`, and the gateway answered it without noticing the disconnect, as behind a buffering proxy.

**Cause.** The response made its bytes final. The gateway cannot tell which of two chunks with one offset is the abandoned one, so it cannot let the second replace the first.

**Fix.** After an upload's first `HEAD`, a chunk may start at any offset from that one on. Its bytes are compared with the stored ones, and the rest is appended. Other bytes get 409, and no acknowledged byte changes.

**Test.** `TestDelayedChunkWithAnUnnoticedDisconnectLeavesAReportedOffsetValid`.

**Cost.** tus 1.0 asks for 409 where such a repetition now gets 204. The offset is in memory, so after a restart of the gateway the client must send `HEAD` again.
