# gateway_refuses_for_stopped_peer

**Found by** a model-run tester of the fix of [consecutive_refusals_eject_all_gateways](consecutive_refusals_eject_all_gateways.md). No release had it.

**Symptom** One of two gateways restarted or paused, and the other became slow under its load. That one refused connections, so nginx had no gateway for 9 s.

**Cause** A peer's last report of spare time stays current for 3 s, and a refusal needs only 0.3 s of delay.

**Fix** The first refusal also needs the answer of a peer with spare time to a request that was sent after the overload began.

**Test** `TestGatewayRefusesNoConnectionForAPeerThatHasJustStopped`, and the script.

**Cost** The first refusal waits for one forwarded request, which usually ends within those 0.3 s.

**Rejected** A shorter lifetime of reports. A slow gateway reads them late, so their arrival proves nothing, and a long delay would make every report too old.
