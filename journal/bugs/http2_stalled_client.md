# http2_stalled_client

**Found by** a model-run check of playback.

**Symptom.** HTTP/2 clients that stopped reading their sockets filled the spool and the memory.

**Cause.** An abort set the stream's deadline, which only queues a frame behind the blocked write. The handler kept its file or entry, although the quota had forgotten it.

**Fix.** An abort releases the file and the body itself. A connection that accepts no byte for a minute is closed.

**Test.** `TestAbortReleasesAStreamWhoseConnectionIsBlocked`.

**Cost.** None.
