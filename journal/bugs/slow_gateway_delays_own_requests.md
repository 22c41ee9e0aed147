# A starved gateway took many seconds to end its connections

**Partly fixed.** **Found by** `scenarios/gateway-isolation.yaml`, on busy cores.

**Symptom.** When one gateway of six ran for 20 ms of every second, requests to it timed out after 10 s, and 0.5% of all viewers stalled.
On idle cores that showed only if each viewer had its own connections, about 2,600 on the starved gateway.

**Cause.** [The monitor](../readiness.md#a-starved-gateway) noticed within 2 s, but the shutdown did not finish in 14 time slices. A trace showed that one `shutdown` takes 13 µs, so all need only 2 or 3 slices.
But Go preempts a goroutine that the operating system has interrupted, and it then waits behind all requests: 7 s in that trace. The goroutine that was started for each connection waited there too.

**Fix.** Starvation first sets a flag. Each goroutine whose connection changes its state then ends that connection, lists the others unless that is done, and ends those. Connections with a request, read or not, come first.
The listener is suspended by a raw system call, which keeps the processor.

| The script with `FACTOR=50`, single runs on 5 cores | Timeouts | Stalled viewers of 3,200 | p99 seek, s |
| --- | --- | --- | --- |
| Before | 213 | 15 | 10.1 |
| One goroutine lists the connections, and all share the shutdown | 516; 0 | 21; 10 | 10.1; 8.5 |
| **Any goroutine also lists them** | 0; 0 | 0; 0 | 1.9; 1.8 |

With the fix, `outage-slow-gateway.yaml` passed without a stall or refusal, and so did `gateway-isolation.yaml` with 48 storage nodes of 10 channels, in one run each. Its 240 nodes saturate 5 cores.

**What failed.** The second row: the listing took 1 ms of CPU time, and was still preempted.
[Refusing connections sooner](uniform_balancer_slow_gateway.md) alone changed nothing with a balancer's few connections: the p99 start was 2.0 s instead of 2.2, without a stall in either run.

**Test.** `TestAnyConnectionCompletesAShutdown`, `TestShutdownBeginsWithTheConnectionsWhoseClientsWait`, and the script.

**Cost.** A starved gateway also ends each new connection of its S3 port, except an encoder's. It logs its fault only after the shutdown, up to 10 s late in these runs.

## What remains

Requests wait until the gateway's second time slice, because the first looks like the end of a pause, after which uploads must continue. With 1% of the CPU time, the p99 start was 4.0 s, and no viewer stalled.
Ending the connections at the first slice would still leave 2 s. A process that does not run cannot do better, so that needs a shorter timeout in the balancer.
