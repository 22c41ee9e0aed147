# sole_balanced_gateway_refuses_connections

**Found by** a model-run tester of the fix of [uniform_balancer_slow_gateway](uniform_balancer_slow_gateway.md), which caused it. No release had it.

**Symptom** One of two gateways had left the balancer, and the other lacked CPU time. It refused connections for 40 s: over 26,000 segment requests and 68 of 80 starts failed.

**Cause** The idle gateway reported spare time, which the balancer could not use.

**Fix** A gateway reports whether it gets at least 10 requests a second from viewers. One that does not, or runs v0.8.0, counts as slow, so no peer refuses connections in its favor.

**Test** `TestGatewayRefusesNoConnectionForAPeerOutsideTheBalancer`, and the script.

**Cost** One field in a header. A peer still counted for up to 5 s after it had left the balancer, which was [a bug too](consecutive_refusals_eject_all_gateways.md).

**Rejected** Taking a peer's forwarded requests for the evidence: they end once the slow gateway has handed over its streams.
