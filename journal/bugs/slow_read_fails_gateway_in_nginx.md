# nginx took a slow disk read for a failure of the gateway

**Found by** a model-run reading of the nginx example.

**Symptom.** With disk reads of 8.5 s, nginx timed out on each attempt, and the viewer got 504. Each timeout takes the gateway out of use for 10 s.

**Cause.** The timeout of 8 s, which detects a paused gateway, also covered the disks.

**Fix.** A gateway answers a request with `Prefer: wait=5` with 425 after 6.5 s, and nginx repeats it with a timeout of 80 s. A request no longer waits for a shared read of a manifest after its own cancellation.

**Test.** `TestProxyTimesOutNoSlowRead`.

**Cost.** A slow read of a segment starts twice, and its response is not cached. If the gateway is paused during the second attempt, that request waits 80 s.

**What failed.** Status 504 would also repeat the timeouts of nginx itself, and 503 the refusals of admission.

**Independent check** by a model. The first test counted nginx's timeouts, which a pause of 1.5 s also causes, so it was wrong. Its replacement was weaker: it passed without the `Prefer` header of starts,
because nginx's second attempt joins the read of the first. It now checks that header and fails without it. It also fails with a `slowReadTimeout` of 8.2 s. By reading, it still misses a timeout of starts below 6.5 s.
A read that outlasts two attempts cannot serve as the test, because the gateway ends it after 15 s.
