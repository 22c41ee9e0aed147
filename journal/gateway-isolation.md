# Whether one gateway can harm the others' viewers

**Problem.** On [1,800 servers](library-on-machines.md), 8.9% of the viewers stalled from 30 s after a power loss, and the logs were lost.
[Handshakes between gateways](gateway-collapse.md) and [marker polls](marker-polls.md) had been found and fixed. Three candidates remained.
Each figure is one run on one machine, so none of this proves what happened in that run.

| Candidate | Trial | Result |
| --- | --- | --- |
| 30 storage nodes fall silent at once | `gateway-isolation.yaml`: 240 nodes, 6 gateways, 3,100 viewers, 8 cores | No effect: p99 start 0.04 s, no stall. The nodes were paused, so their kernels still acknowledged packets. |
| An owner is slow, or has no descriptors | `test/repro/impaired_owner.py`: requests reach only healthy gateways | No request failed. The worst p99 was 1.6 s, with an owner that ran for 20 ms of every 800 ms. |
| A gateway's viewers take its last descriptors | `TestConnectionsBeyondTheLimitOnOpenFilesLeaveAGatewayItsStorageNodes` | **A bug.** |

## Descriptors

Admission refuses starts from 80% of the limit, but running streams are never refused, and a player that times out opens another connection. At the limit a gateway
can neither accept a controller's call nor connect to a restarted storage node. The machines of the large run allowed 20,000 descriptors, and one gateway's log was too large to fetch, which fits.

The public listener now stops at 90%. It closes the connection that has been idle for longest, and otherwise leaves new ones in the kernel's queue.

**What failed.** The first version closed in the background, because a TLS alert can block. A burst of new connections then overtook the closes and reached the limit, in 5 of 5 runs.
It now closes the socket under the TLS connection, and waits for that.

## What remains

A request that the balancer sends directly to a very slow gateway waits for it. With 2% of its CPU time, a gateway was ejected after about 10 s, 965 requests timed out, and 3.2% of the viewers stalled,
all with at most 8 s buffered. The scenario fails on that. With 7% of the time 0.5% stalled, and with 25% none. Each time the cluster recovered within 10 s.
A prompt 503 from an unready gateway might shorten those stalls, but would refuse the clients that have no other gateway. It was not built.

A first run on cores with a load average of over 200 had 414 stalled viewers and is not valid: the generator's scheduling lag was 63 ms.
