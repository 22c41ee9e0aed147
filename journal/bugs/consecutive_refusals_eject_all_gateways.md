# consecutive_refusals_eject_all_gateways

**Found by** a model-run tester of the fix of [uniform_balancer_slow_gateway](uniform_balancer_slow_gateway.md), which caused it. No release had it.

**Symptom** One of two gateways was slow for 0.7 s and refused a connection, so nginx ejected it for 10 s. The other, with twice the load, then refused too. nginx answered 502 to every request for 9 s.

**Cause** The [report of viewers](sole_balanced_gateway_refuses_connections.md) was a mean, which stayed true for 3 to 5 s after an ejection, while the delay fell at once.

**Fix** A gateway reports no viewers for 10 s after it has refused connections, because any of several balancers may have ejected it.
It also reports none after 300 ms without a viewer's request, which covers an ejection for another cause.

**Test** `TestGatewayRefusesNoConnectionForAPeerThatMayHaveBeenEjected`, and the script.

**Cost** In a tier of under 8 gateways, a second one that becomes slow within those 10 s keeps its excess, as in v0.8.0.
