# new_write_refused_after_gateway_pause

**Found by** a model-run check of the fix of [delayed_attempt_outlasts_catalog](delayed_attempt_outlasts_catalog.md).

**Symptom.** For 3 s after a pause that spanned a recovery, a gateway answered the only attempt of a new keyed write with 409 `outcome_unknown`, which clients do not repeat.

**Cause.** The gateway cannot tell a new request from one that has waited in a socket, so it dates both from the start of the pause.

**Fix.** A refusal for such an age is a 503 with `Idempotency-Outcome: not-applied`. A held attempt still has no effect, and a client that is waiting repeats its request with the exact age.

**Test.** `TestRequestThatIsReadAfterAPauseAcrossARecoveryHasNoEffect`, which expected the 409.

**Cost.** The write needs a retry, on another gateway or after those 3 s.
