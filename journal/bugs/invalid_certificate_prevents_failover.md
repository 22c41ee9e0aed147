# invalid_certificate_prevents_failover

**Found by** a model-run check of clients.

**Symptom.** Commands failed if the first of several gateways had an expired certificate.

**Cause.** The error ended the call instead of the attempt.

**Fix.** The client tries the other gateways, and fails at once if all have such an error.

**Test.** `TestGatewayWithAnInvalidCertificateIsSkipped`.

**Cost.** None.
