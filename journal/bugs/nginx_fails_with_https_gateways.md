# nginx_fails_with_https_gateways

**Found by** a model-run check of the runbooks.

**Symptom** After the deployment's step for a certificate and the steps for nginx, every request through nginx got 500.

**Cause** Each `proxy_pass` uses HTTP, and the manual had no step for HTTPS. A plain change of the scheme would verify no certificate, which is nginx's default.

**Fix** The manual has one command that selects HTTPS and enables the verification of the gateways' certificate.

**Test** `TestProxyVerifiesTheCertificateOfAGateway`, which fails without the verification. The script had accepted a mere mention in the manual; it now applies the step and needs 200 from a real gateway.

**Cost** None with HTTP.

**What failed** The verification was first always on, on the guess that nginx ignores it for HTTP. A `proxy_pass` with a variable makes it load the authorities anyway, so it did not start without Debian's file.
A model-run tester found that (`test/repro/nginx_needs_ca_bundle.py`).

**Rejected** A variable for the scheme. With a variable, `proxy_pass` treats its URI differently, which the subrequests and named locations depend on.
