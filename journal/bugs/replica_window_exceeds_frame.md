# replica_window_exceeds_frame

**Found by** a model's reading of the code, in a check of the limits. It was not seen on a cluster.

**Symptom.** A window that was planned for fragments can fall back to a read replica, where it has 8 times the bytes. Beyond 64 MiB the node rejects the request, and closes the connection with all its reads.

**Cause.** The limit on a window applied only when it was planned. Scaled segments never reach it.

**Fix.** The request to a replica names only the blocks that fit. A later request reads the rest.

**Test.** `TestWindowOfFragmentsIsShortenedForAReplica`.

**Cost.** One more operation for such a window.

**What failed.** Nothing was tried before.
