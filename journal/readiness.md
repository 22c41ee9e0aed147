# When a gateway is unready

## Problem

A gateway that received no packet from other nodes kept `/readyz` at 200, and a quarter of all starts failed. A local check alone would take every gateway out when storage or metadata fails for all, although they still serve their caches and running streams.

## Options

| Option | Why not |
| --- | --- |
| The controller decides | It cannot tell a gateway that hears nothing, and has no leader in a metadata outage. |
| Gateways exchange their states each second | Messages grow with the square of the gateways while nothing is wrong. |
| Each compares its own sample of 12 nodes with a peer's | With one of four zones down, 16% of the samples lack 8 answers (binomial), so gateways would displace each other by chance. |
| One designated gateway never leaves | It alone guarantees that one stays, but its own fault would go unnoticed. |
| **A gateway with a fault asks up to 5 peers to ping the same nodes** | Chosen. A healthy one sends 30 pings a second on its read connections, whatever the cluster's size. |

"Better" is a strict partial order, and the better peer must be ready, so the best gateway stays. Most of the answering peers must be better: otherwise an overload would remove one gateway after another.

A gateway that reaches nobody cannot compare. The kernel of a paused or dead peer still answers a TCP connection, which separates "the others have failed" from "I am cut off". If all gateways are cut off from everything, all leave. None could serve anything after 8 s.

## What failed

Polls of the catalog are a second apart, so in a shared outage a peer looked better for up to a second. A peer must now have an answer within 1.4 s, and a fault begins at 2.5 s. This was found by reading.

The first version slept once between two probes. A process that ran for 50 ms of every 500 stayed in phase with that timer, and was never unready.
The interval now has 8 steps, whose delays add up. That case also showed that a throttled peer looks healthy while it answers, so a shared throttling could have taken all gateways out. A peer now reports its own recent delay too.

## Result

`TestCutOffGatewayIsUnready`, one run on busy cores: unready 2.5 s after the loss of all incoming packets, 2.0 s after that of the storage nodes', and 3.1 s after that of the members'.

## A starved gateway

A gateway that ran for 20 ms of every 2 s finished none of its requests, and each viewer waited for its timeout of 10 s. Its comparison took 10 s too, because it needs as many wake-ups as a request.

| Variant, on cores that were 90% busy | Stalled viewers of about 450 in `outage-slow-gateway.yaml` |
| --- | --- |
| Before | 11 |
| Abort playback requests once unready | 5 |
| Abort them from the second late wake-up, without waiting for the comparison | 0, 12, 8 |
| Also refuse connections, and close the idle ones | 8 |
| **Detect it in a goroutine of its own, and shut down every connection** | See [the results](outage-admission.md#results) |

- A 503 was not tried. nginx passes it on, but tries another gateway after a closed connection, and a player counts a start's 503 as a refusal.
- Clients repeat an aborted request on another connection to the same gateway, which costs another wake-up. A socket that has stopped listening refuses them without any.
- In a slice of 20 ms on busy cores, the process used 7 ms of CPU time and completed about ten hand-overs between goroutines. Closing 50 idle connections took 12 s, because each `Close` waits for its reader. `shutdown` waits for nothing.
- Readiness at first still waited for the comparison. `/readyz` then answered 200 for up to 22 s while every request was aborted.
- Beside busy peers, a gateway with 7% of its CPU time took 13 s to become unready, and returned twice: they did not answer within the 100 ms that make one better. Against a starved gateway they now get 1 s, and starvation begins at delays of 200 ms instead of 500.
- **Cost.** Uploads through a starved gateway end too. If all gateways starve together, each refuses connections until it has completed a comparison, about as long as one request would take. A gateway whose own load delays it is not starved, and neither is a sole one.

## It made a starved owner worse for its senders

`impaired_owner.py` now often fails the phase in which the owner runs for 20 of every 800 ms. The probable cause is that the owner, rid of its own viewers, finishes a few forwarded requests. Each answer makes it look alive until the next check, 1.5 s later.

| That phase alone, on shared cores | p99 in s; the limit is 2 | Longest, s |
| --- | --- | --- |
| 9490c13f | 0.87, 2.00 | 2.4 |
| 78fd09d2 | 0.90, 2.10, 1.57, 2.20 | 3.2 |
| With a `livenessInterval` of 500 ms, not adopted | 0.76, 1.92, 1.24, 1.29, 1.50, 2.11 | 2.4 |

The interval is now 500 ms, and a slow owner [leaves its streams to others](unequal-gateways.md). That phase then had a p99 of 0.78 s and a longest request of 1.6 s, and all phases passed, in one run.

## The monitor waited behind the requests

In `gateway-isolation.yaml`, a gateway that ran for 20 ms of every second took about 5 s to close its port, and 377 requests waited for their timeout. Each slice finished fewer requests than had arrived, and the monitor's goroutine was in the same queue.
Now every request checks for a late wake-up, the first one counts for up to 750 ms, and the goroutine that finds the starvation shuts the connections down itself.
The port closed after 2 s, 171 requests timed out, and 20 viewers stalled instead of 53. That run's host was overloaded, with a scheduling lag p99 of 53 ms.
