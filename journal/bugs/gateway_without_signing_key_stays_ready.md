# gateway_without_signing_key_stays_ready

**Found by** a model-run check of the runbooks.

**Symptom** A gateway whose `signing-keys` was empty or saved as UTF-16 answered valid paths with 403, stayed ready, and issued links that the others refused.

**Cause** It substituted a random key, because every record needs a signed path, and readiness ignored that.

**Fix** The random key is gone. Such a gateway accepts no token and answers 503, so players and nginx retry elsewhere. It is unready (`signing_key`) unless most others share the fault.
It signs with the last key that it had: the others accept that if the file is merely damaged, and refuse it if it was retired.

**Test** `TestSecretsAndAuditLog`, which expected 403 and now expects the 503 and its cause; `TestGatewayWithAFaultOfItsOwnIsUnreadyWithinFiveSeconds`; `TestRemovalAppliesWithinTwoSecondsBesideAnInvalidLine`.

**Cost** None with a valid key.

**Rejected** Being unready unconditionally: one bad copy to all gateways would also take the API, and so takedowns, out of the balancer. Refusing uploads and lookups, which contain a path, would do the same.
