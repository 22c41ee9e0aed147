# refusal_fails_resumable_upload

**Found by** a model-run tester of the fix of [uniform_balancer_slow_gateway](uniform_balancer_slow_gateway.md), which caused it. No release had it.

**Symptom** A gateway that was slow for under a second refused the connection of a tus chunk. nginx sent it to another gateway, whose 404 ended the upload.

**Cause** The refusal of connections assumed that any gateway can serve any request. A partial upload is on one.

**Fix** A gateway refuses no connection during a request to `/v1/uploads/`, or for a minute after one.
The manual also tells the balancer not to retry these requests elsewhere. That covers a refused creation and a longer pause, as it does a restart of the gateway.

**Test** `TestGatewayRefusesNoConnectionDuringAResumableUpload`, and the script.

**Cost** A slow gateway with such uploads keeps its excess, as in v0.8.0. A request counts before its token is checked.
