# idle_connections_keep_last_descriptors

**Found by** one failure of `TestConnectionsBeyondTheLimitOnOpenFilesLeaveAGatewayItsStorageNodes` in CI.

**Symptom** A gateway with a limit of 300 descriptors had none for at least 5 s, beside over 200 idle connections.

**Cause** Idle connections were closed only after a new one had been accepted. Connections to other nodes could thus use up the spare tenth: seven runs peaked at 283 to 296.
At the limit, no connection is accepted, so none was closed until its timeout.

**Fix** Each sample of the descriptors also closes the idle connections that exceed the pool's new size.

**Test** `TestIdleConnectionsYieldToOtherDescriptorsWithoutANewConnection`. The failure itself was not reproduced.

**Cost** None below the limit. Other descriptors that grow by a tenth of the limit within a second still fail for that second.
