# http2_retries_reuse_dead_connection

**Found by** a model-run check of clients.

**Symptom.** Every retry used an HTTP/2 connection that a proxy had silently dropped.

**Cause.** The idle timeout cancels only a stream.

**Fix.** The default transport pings an idle connection, and closes it within the idle timeout.

**Test.** `TestRetryReplacesADeadHTTP2Connection`.

**Cost.** A ping after 7.5 s without a frame.
