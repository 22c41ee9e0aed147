# A slow gateway kept its share of a uniform balancer's requests

**Partly fixed.** **Found by** `scenarios/unequal-gateways.yaml` with a throttled gateway.

**Symptom.** One gateway of four kept a sixth of its CPU time. Until the balancer ejected it after 7 s, its queue grew to 6 s: 30% of the starts were late or refused, and viewers stalled.

**Cause.** It could [pass on starts and streams](../unequal-gateways.md), but not the work of forwarding. Unready gateways still answer, and health checks take seconds.

**Fix.** While its wake-ups are 100 ms late, it refuses connections, and each playback response closes its own. That needs no CPU time, ends no request, and every balancer tries another gateway after a refusal.
It first accepts the connections that the kernel has established. The decision is made every 50 ms, and such a gateway refuses no start for an overload of the tier.

A shared fault or an overload must remove no gateway, and nginx ejects one after a single refusal. So the delay must have lasted 300 ms, and all other gateways, or three quarters of all, must report under a quarter of
its delay, under 100 ms, and room for starts. Behind a balancer with affinity nothing changes.

| The script with `SLOW_COUNT=1`, single runs on 5 cores | Late or refused starts of 166 | Refused | Stalled viewers |
| --- | --- | --- | --- |
| Before | 50 | 8 | 5 |
| Refusing once the mean delay has exceeded 100 ms for 0.5 s | 12 | 6 | 0 |
| After 300 ms of late wake-ups, and without refusing starts | 6 | 0 | 0 |
| Also noticing a wake-up that is still overdue | 2 | 0 | 0 |
| **Also comparing its own mean with the peers' means** | 3 | 0 | 0 |

An overload was tried too, with one run each. Two gateways shared a core, one was throttled to a third, and the arrivals rose sixteenfold for 85 s.

| | Viewers at the end | Refused starts | Stall ratio | Time ejected, s |
| --- | --- | --- | --- | --- |
| Before | 5,450 | 1,838 | 0.76% | 43 |
| With the fix | 6,200 | 777 | 0.04% | 41 |

**What failed.** The first two versions noticed after 1 to 2 s, because their measurement waited behind the requests. The third compared one sample with the peers' means, which lag.
By reading, all gateways could then have refused connections at the onset of a shared overload.

Two options were not tried. HAProxy answers 502 by default if a request's connection is closed without a response. A redirect to the same URL would loop for a client that stays on one gateway.

**Test.** `TestOnlyAnOverloadOfItsOwnMakesAGatewayRefuseConnections`, `TestOnsetOfASharedOverloadMakesNoGatewayRefuseConnections`, `TestOverloadedListenerKeepsEstablishedConnections`, and the script.

**Cost.** New connections for uploads and health checks are refused in those moments too, and those beyond 512 in the kernel's queue are reset.

## What remains

The starts of the first 2 s take up to 2.5 s, so the script misses its p99 with one slow gateway too. That recurs whenever an ejected gateway returns: up to 8 s in the overload. If over a quarter of the gateways is slow, full or down, none refuses connections.
With two slow gateways of four, the script's default, 115 of 166 starts were late or refused, and 84 of 2,900 viewers stalled, for 0.56% of all playing time.
