# verify_waits_for_paused_controller

**Found by** a model-run check of the core.

**Symptom.** A `verify` that reached a paused leader had no answer after 45 s, although a standby had taken over.

**Cause.** The gateway waited for its timeout of one hour.

**Fix.** During a call, the gateway probes the controller every 5 s, and ends the call if a probe fails.

**Test.** `TestLongCallEndsOnlyOnceItsControllerIsPaused`.

**Cost.** Such a request gets 503 within 10 s.
