# Concurrent large JSON bodies blocked their HTTP/2 connection

**Found by** a model-run check of HTTPS and HTTP/2.

**Symptom.** Of 8 concurrent `PUT /v1/view-counts` of 3 MB on one HTTP/2 connection, none had an answer after 25 s. With HTTP/1.1 they took 4 s, and on v0.6.0 under 1 s.

**Cause.** `limitBodyMemory` waited for memory without reading the body. The unread bytes filled the connection's flow control window of 1 MiB, so the request that held the memory could not receive its own body.

**Fix.** A request that must wait first receives the rest of its body into the spool.

**Test.** `TestBodyThatWaitsForMemoryDoesNotBlockItsHTTP2Connection`.

**Cost.** Spool space for the waiting bodies. With a full spool, such a request gets 503 instead of waiting.

**What failed.** A larger window was rejected: it would let a client without a token buffer more in the gateway's memory.
