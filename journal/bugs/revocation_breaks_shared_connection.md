# revocation_breaks_shared_connection

**Found by** a model-run tester of the fixes, before any release had it.

**Symptom.** After a revocation had ended a request, every later request of its HTTP/1 connection got 503, whatever its token.

**Cause.** The revocation set a read deadline to end a waiting read of the body. Without such a read, that failed the server's background read, which cancels the connection's context.

**Fix.** It sets the deadline only during a read of the body. The server closes a connection whose body has failed.

**Test.** `TestRevocationLeavesTheConnectionUsable`, which failed before.

**Cost.** None.
