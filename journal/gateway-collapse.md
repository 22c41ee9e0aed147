# A gateway that stayed overloaded

**Problem.** In the run on [1,800 servers](library-on-machines.md), about 1% of the requests timed out from 30 s after a power loss until the end. One gateway's log was too large to retrieve.

The generators' timeline shows a queue, not a deadlock: the longest segment took 5, 7, 9 and 12 s in successive periods of 4 to 8 s. Timeouts then rose to 1,000 a second, about
half of one gateway's requests, and to 5,000 by the end. So several gateways had passed their capacity, and did not return. Their logs are lost, and what follows is reproduced locally, not proven for that run.

## Method

Three gateways, 16 storage nodes and a generator shared 7 cores; an eighth belonged to one of the gateways. 13,000 viewers of 1 KiB segments sent each request to any gateway, without admission or health checks, which kept that core about 80% busy.
Two storage nodes were then paused for 15 s, and two busy loops took two thirds of the core for 10 s. The machine was shared, and the generator's scheduling lag p99 was 50 to 190 ms, so only large differences count.

## Handshakes

**A forwarded request needs a connection of its own, and the pool kept 64.** When the owner or the sender slowed down, every further request dialed. A handshake costs more than the request, and the connection
was closed afterwards. The slow gateway spent 36% of its CPU time in handshakes, and had up to 13,000 descriptors. A burst in the warm-up was enough to start this.
The machines of the large run probably allowed 20,000 descriptors, as this one does. Beyond them, every failed `accept` is a line of the log, as is every handshake that times out.

| Option | Outcome |
| --- | --- |
| HTTP/2 between gateways | Not built: it costs [4 times the CPU for each byte](fragment-transport.md) |
| A fixed rate of dials | Not built: after a simultaneous restart, all gateways need many connections at once |
| A fixed number of connections | Not built: on busy disks a start would wait behind prefetches |
| **Two concurrent handshakes for each peer, and 2,048 idle connections in all** | Chosen. Between healthy gateways that is hundreds a second, and it falls with the delay of either. A request that gets no connection in 0.5 s is served by the sender. |

| Build | Runs | Timeouts | Stalled viewers | Mean latency under 0.2 s again, after the busy loops end |
| --- | --- | --- | --- | --- |
| Before | 2 | 2,240; 2,483 | 167; 226 | 19 s; 24 s |
| With the delay measured as below | 2 | 4,996; 10,022 | 414; 1,367 | 29 s; not within 36 s |
| Also with the limit on handshakes | 2 | 0; 0 | 20; 0 | 4 s; 4 s |

At 14,000 viewers the old build was saturated from the warm-up to the end (one run, in which the generator also ran out of descriptors). None of these runs flooded a log.

## The runtime hides its queue

Three mechanisms were meant to notice a lack of CPU time: the pause timeout of the read protocol, the throttling of reads, and the gateway's admission limit. They timed `runtime.Gosched`, or counted runnable goroutines.
But the runtime takes 128 ready sockets from the kernel when its own queues are empty, and otherwise only every 10 ms. Above 12,800 events a second the backlog therefore stays in the kernel.

With 8,000 goroutines that were always ready on 4 cores, `Gosched` took 0.3 to 9 ms and 81 to 354 were runnable, while a ready descriptor waited **221 to 245 ms**. That exceeds the pause timeout of 100 ms, so
such a gateway suspects every storage node. All three now time a `timerfd`, which waits in the same list as the sockets. Three further uses are new:

- Heartbeats to other gateways allow for the delay. A saturated gateway had taken its peers for paused, closed its connections to them, and served all streams itself.
- From a delay of 100 ms, an owner declines forwarded requests.
- The processor count returns to its maximum. It had grown only at 90% utilization, which a process cannot reach where interrupts or a hypervisor take over a tenth.

I took this for the main cause, but on one core it gained nothing by itself, as the table shows: one core handles too few events. With the processor count free, at 12,000 viewers,
the timeouts fell from 311 to 0, because more threads took a larger share from the busy loops. A saturated gateway with several cores was not tried.
`overload-gateway.yaml` still passes, with 561 viewers and a stall ratio of 0.0006%.

## Logs

Each warning or error now has a token bucket. Audit lines are exempt.
