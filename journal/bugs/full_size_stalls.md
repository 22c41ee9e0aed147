# Viewers stalled on 1,800 servers after a power loss

Closed without a proven cause: [later trials](../../docs/benchmarks.md) of that size passed the same fault. Its logs are lost. No test shows it, because nothing on one machine reproduces it.

**Found by** the [trial of the full peak](../library-on-machines.md#1800-servers).

**Symptom.** From a storage machine's power loss on, 1.2% of the requests timed out, and 8.9% of the viewers stalled. One gateway's log was too large to retrieve.

**Cause.** Not proven. The likeliest is the [flood of handshakes](../gateway-collapse.md) on a slow gateway, up to its [limit on open files](known6_descriptor_limit.md).

**Fix.** Both have been fixed since. The trials below found nothing further.

**Test.** Each trial had 4 gateways, 16 emulated hard disks, and 230 to 350 viewers who sent each request to any gateway, without health checks. A power loss dropped a node's packets for 40 s, and killed it.

| Fault | Runs | Result |
| --- | --- | --- |
| Two storage nodes lose power | 4 | At most 9 timeouts and 10 s of stalls in all. Descriptors and logs did not grow. |
| A gateway loses power | 1 | 802 of the 804 failed requests in those 40 s were sent to it, and viewers stalled for about 4% of the time. The other gateways' descriptors did not grow. Nothing failed from 10 s after its return. |
| Two storage nodes lose power, and a gateway's limit falls to 80% of its open files | 1 | It refused its starts and kept serving: 5 timeouts on all gateways. It logged 70 KB in 110 s. |

So a balancer without health checks in front of a silent gateway gives the symptom, which the other gateways cannot prevent. No fault of storage nodes made a gateway fall silent.

**Cost.** None.

**What failed.** Wrong guess: that the few timeouts of the first row were the product's. The packet filter also matched new connections that reused a dead node's ports. The timeout that was traced had never connected.
These trials had a thousandth of the viewers, and no gateway near its capacity.
