# paused_gateway_hangs_commands

**Found by** a model-run check of the clients.

**Symptom.** With the first gateway paused, `files hide`, `purge` and other commands hung.

**Cause.** A request whose work grows with the video waits 2 hours for its response, and nothing checked that the gateway lived.

**Fix.** During such a request the client probes `/healthz` every 10 s, and moves on if a probe hangs for 30 s. A refused connection does not count, because a gateway that shuts down finishes its requests.

**Test.** `TestSlowRequestLeavesOnlyAGatewayThatIsPaused`.

**Cost.** One small request every 10 s. Behind a load balancer, its timeout still decides.
