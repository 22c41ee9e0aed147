# nginx took a slow disk read for a failure of the gateway

**Found by** a model-run reading of the nginx example.

**Symptom.** With disk reads of 8.5 s, nginx timed out on each attempt, and the viewer got 504. Each timeout takes the gateway out of use for 10 s.

**Cause.** The timeout of 8 s, which detects a paused gateway, also covered the disks.

**Fix.** A gateway answers a request with `Prefer: wait=5` with 425 after 6.5 s, and nginx repeats it with a timeout of 80 s. A request no longer waits for a shared read of a manifest after its own cancellation.

**Test.** `TestProxyTimesOutNoSlowRead`.

**Cost.** A slow read of a segment starts twice, and its response is not cached. If the gateway is paused during the second attempt, that request waits 80 s.

**What failed.** Status 504 would also repeat the timeouts of nginx itself, and 503 the refusals of admission.
