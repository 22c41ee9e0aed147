# Where the time goes on many machines

## Questions

One machine carries 24 emulated disks, so it cannot answer these. `library-limit-eighth.yaml` is the smallest scenario that can.

1. Do 225 servers with one hard disk and 32 GB of memory, and no flash, carry 194 viewers each through the six faults?
2. Where is their limit, and does it come from the mean disk or from the busiest ones?
3. Which resource limits the upload of a library, and the first build of its replicas?

## 225 servers, `9490c13f`

This is an eighth of the full size: the remaining machine time did not allow [the full size](peak-on-machines.md) again. It ran once, on 62 VMs with 185 cores,
whose traffic passes through tunnels and whose processors differ by up to a factor of 2. Steal time averaged 0 to 5% for each role. Disks are emulated, and bytes scaled by 1/1,000.
`test/scale/machines.py` sampled every machine each 3 s, and `test/scale/time_table.py` made the figures.

Computing is the nodes' CPU time, and sending that of the tunnels and the kernel's network code, both as shares of a machine's cores. A fill's shares cover the time until 90% had finished.

| Phase | Measured | Limit, and how it is counted | Half; 90%; last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Upload 9,001 videos, without disk emulation | 43 s | 26 s: the CPU time of the busiest role, the members, over its cores | 37; 38; 41 s | Members: 36% computing, 32% sending, 6% on disk, 25% idle. Storage: 45, 22, 4 and 27%. Gateways 55% idle. | No tail: the last tenth had the same work and idle time. Every upload needs 12 nodes and a commit, so all end together. |
| Build 72,600 replicas, without disk emulation | 155 s | 84 s, counted in the same way | 112; 125; 128 s | Members: 41% computing, 26% sending, 7% on disk, 23% idle. Storage: 35, 26, 3 and 33%. For the first 20 s, all waited for the disks' measurement and the ranking. | They had 7% more bytes. The last 27 s are the benchmark's wait for corrections. |
| Play the peak | 195 viewers for each disk | 446: see below | Disks 77; 85; 92% busy. Start 0.14 s, slowest 1% 1.06 s. Seek 0.13 and 0.84 s. Segment 0.04 and 0.75 s. | Disks: 63% transferring, 14% positioning, 3% background, 20% idle. Gateways: 35% computing, 28% sending. Storage: 10 and 19%. | The busiest tenth read 9% more bytes than the mean. |
| Play at the admission limit, with a fifth of the starts refused | **223 viewers for each disk** | **446** if only played bytes that no cache holds were read, without any seek. 339 with the bytes that players request. | Disks 89; 95; 98% busy. Admitted start 0.28 and 1.61 s. Seek 0.16 and 1.03 s. Segment 0.08 and 1.01 s. | Disks: 70% transferring, 19% positioning and hiccups, 1% background, 10% idle. Gateways: 40% computing, 28% sending. | More work: the busiest tenth read 9% more bytes, and were mostly the same disks 7 minutes earlier (correlation 0.67). |

Each disk played 140 kB/s at the limit, of its 196. Players requested 183, because they discard their buffers when they seek, switch or leave. Gateway caches and assigned memory served 30% of that, which leaves 129, and the disk read 138.
So its time divides into 50% for played bytes, 16% for bytes that players discard, 4% for read-ahead that nobody requests, 19% for positioning, and 11% idle or background.

**The machines were busy, and the result is half of the limit.** What stands in the way, largest first:

- Positioning. An operation already reads 3.9 segments on average, and longer windows add unrequested bytes.
- Bytes that players discard. Only a player can stop requesting them.
- Imbalance. The busiest disks are full while the mean one is 89% busy, so perfect balance would give at most a tenth more.

### Faults

All 7.7 million segments were correct, and the replicas passed their audit with 53% of the library's bytes. Nobody stalled in the surge.

| Window | Viewers | p99 start, s | Refused | Stalled |
| --- | --- | --- | --- | --- |
| Paused server | 38,800 | 0.88 | 0 | 0 |
| Power loss of 6 servers, for 40 s | 40,000 | 0.95 | 0 | 0 |
| Killed gateway: **failed** | 40,900 | 3.56 | 87 | 3 |
| Killed controller | 41,900 | 1.23 | 47 | 0 |
| Restarted zone | 43,100 | 1.03 | 0 | 0 |
| Killed metadata leader | 43,800 | 1.09 | 0 | 0 |
| Peak | 43,900 | 1.06 | 0 | 0 |

Two gateways made all those refusals, for lack of CPU time. Wrong guess: that the controller's failover had caused the 47.

- Until the killed gateway was ejected, the load generator retried each of its requests on the next one in the list. That doubled the load of one gateway that was already 70% busy. A load balancer spreads such retries, and the generator now does too.
- Another gateway's VM lost a third of its CPU time to its host from 5 s before the controller was killed.

## 600 servers, `6c0c4196`: failed

Question: do the result and the faults' limits hold on the final code at the largest size that the remaining machine time allows, and what grows faster than the size?

`library-limit-third.yaml` ran once, on 101 VMs with 414 cores: 50 storage machines of 3 cores, 33 gateways and 13 generators of 5, 3 members of 8 and 2 controllers of 5.
The machine time sufficed only for its first 300 s, so the surge did not run. The replicas took 55% of the library's bytes after the set-up, and 44% at the end.

| Phase | Measured | Limit, counted as above | Half; 90%; last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Upload 24,001 videos | 67 s | 45 s, by the storage machines | 60; 62; 66 s | Storage: 49% computing, 23% sending, 4% on disk, 22% idle. Members: 30, 20, 7 and 42%. | The same work on busier machines, which were 16% idle |
| Build 190,000 replicas | 289 s | 160 s, by the storage machines | 217; 225; 286 s | Storage: 44, 27, 2 and 21%. Members: 36, 16, 9 and 36%. | Not established. The count had stopped rising after 223 s, and only corrections followed. |
| Play through the faults | 191 viewers for each disk at the end, of 194 offered | About 420, by the bandwidth for the played bytes that no cache held | Disks 80; 86; 98% busy. Admitted start 0.36 s, slowest 1% 2.1 s. Seek 0.20 and 1.5 s. Segment 0.12 and 1.3 s. | Disks: 62% transferring, 18% positioning, 3% background, 17% idle. Gateways: 37% computing, 28% sending, 3% steal, 31% idle. | **Slower machines:** see below. |

| Window | Viewers | p99 start of the admitted, s | Refused | Stalled |
| --- | --- | --- | --- | --- |
| Paused server | 102,000 | 1.8 | 1.7% | 0 |
| Power loss of 12 servers, for 40 s | 104,800 | 1.9 | 0.8% | 0 |
| Killed gateway | 107,200 | 2.3 | 4.5% | 18 |
| Killed controller | 109,200 | 4.4 | 5.8% | 40 |
| Restarted zone of 36 servers | 112,200 | 2.3 | 2.1% | 218 |
| Killed metadata leader | 114,300 | 1.9 | 0.2% | 0 |

Every window but the last failed its limit on starts. All 10.6 million segments were correct, and the stall ratio was 0.001%. The generators' scheduling lag had a p99 of 11 ms.

**8 of the 33 gateways made all 5,100 refusals,** and health named their CPU time. They needed 0.85 to 1.53 ms of CPU time for a request, and the fastest VMs 0.65. The worst also lost 22% of its time to its host.
They were 13 to 32% idle on average, and the others 23 to 42%. The fleet's admission was at most 93% used. Wrong guess: that the sizing of the 225 servers, 5 cores for 3,600 viewers, left enough margin for the slowest of 33 VMs.

So the three runs on many machines failed in one way. Every gateway gets an equal share of the requests, and the slowest refuses starts that the others could take. The disks and the control plane were not the limit: the controllers were 77% idle, and the members 55%.

What stands in the way:

- A gateway cannot pass work to a faster one. Readiness only ejects it completely, which happened 27 times for a few seconds. A weight that it reports to the balancer, and that its peers use when they choose owners, was not built.
- A request costs about 0.8 ms, and 0.6 ms more in these tunnels, because it takes three exchanges between processes. In a profile on one machine, system calls took 23% of that, the CBOR of read orders 12%, and the scheduler 7%. Relaying audio instead of delegating it would remove half of the orders. It was not tried.

## 1,800 servers, after gateways learned to pass load

[The run](peak-on-machines.md#1800-servers-passed-with-13-refusals) passed. It has flash, so its disks are not at their limit.

| Phase | Measured | Limit, counted as above | Half; 90%; last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Upload 72,001 videos | 123 s | 74 s, by the storage machines | 119; 121; 123 s | Storage: 49% computing, 12% sending, 11% on disk, 25% idle. Members: 32, 18, 10 and 28%, and 13% steal. | No tail |
| Build 557,000 replicas | 380 s, of which 145 passed before the first copy | 200 s, by the storage machines | 373; 377; 380 s | Storage: 37, 16, 3 and 42%. Members: 33, 15, 7 and 40%. While copying, most storage machines were 50 to 90% busy, and the leading controller 76%. | No tail. The wait is the disks' measurement and the ranking. |
| Play the peak | 194.5 viewers for each disk, as offered | 590 by the bandwidth for played bytes that no cache held; admission was 62% used | Disks 60; 66; 98% busy. Start 0.28 s, slowest 1% 0.71 s. Segment 0.09 and 0.62 s. | Of 21.9 ms for a played segment: 6.8 played bytes, 1.7 discarded, 1.7 never requested, 2.1 positioning, 1.2 hiccups, 8.4 idle. Gateways: 22% computing, 23% sending, 52% idle. Storage: 21, 23 and 51%. | The busiest tenth of the disks read 31% more bytes than the mean. |

A median segment took 88 ms, against 24 on 225 servers with equally busy disks. Storage machines had 22 servers instead of 6, and the cause was not traced.

## 225 servers without flash, `54654a4a`

[The run](peak-on-machines.md#225-servers-without-flash-passed) passed without a refusal. Its set-up had 4 of the 12 gateways.

| Phase | Measured | Limit, counted as above | Half; 90%; last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Upload 9,001 videos | 43 s | 23 s, by the gateways | 41; 41; 43 s | Gateways: 43% computing, 11% sending, 9% steal, 37% idle. Storage: 35% computing, 16% sending, 6% on disk, 5% steal, 38% idle. | Slower machines: the last tenth had 17% steal time. |
| Build 74,800 replicas | 101 s | 51 s, by the storage machines | 83; 86; 96 s | Storage: 33, 26, 3, 8 and 30%. Members: 28, 15, 6, 6 and 46%. | They had 5% more bytes. |
| Play through the faults | 195.4 viewers for each disk, as offered | 425 by the bandwidth for played bytes that no cache held; admission was at most 89% used | Disks 80; 86; 91% busy. Start 0.09 s, slowest 1% 0.50 s. Segment 0.02 and 0.57 s. | Of 21.7 ms for a played segment: 9.4 played bytes, 2.3 discarded, 2.4 never requested, 2.0 positioning, 1.2 hiccups, 4.4 idle or background. Gateways: 16% computing, 16% sending, 12% steal, 56% idle. | More work: the busiest tenth of the disks read 8% more bytes than the mean. |

The disks are the only resource near its limit. They were 91 to 95% busy for about 10 s after the power loss and after the zone's restart, when the viewers of the lost replicas read new windows from fragments.

## 1,800 servers without flash, `6fa78c5a`

[The run](peak-on-machines.md#1800-servers-without-flash-passed-with-33-refusals) passed every window. Its set-up had 20 of the 100 gateways.

| Phase | Measured | Limit, counted as above | Half; 90%; last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Upload 72,001 videos | 98 s | 53 s, by the gateways | 94; 95; 98 s | Storage: 46% computing, 9% sending, 12% on disk, 4% steal, 29% idle. Members: 35, 19, 11, 6 and 29%. Gateways: 41% idle. | No tail |
| Build 565,000 replicas | 773 s: 250 before the first copy, 330 at up to 600 a second, and the rest at up to 2,700 | 130 s, by the storage machines in the fast part | 763; 768; 773 s | In the slow part, storage machines were 70% idle, and [copies waited for the limit on transactions](bugs/fill_limit_ignores_shards.md). In the fast part, storage: 40, 23, 2, 5 and 31%; members: 42, 18, 9, 1 and 31%. | No tail. All waited for the controller. |
| Play through the faults | 194.4 viewers for each disk, as offered | 430 by the bandwidth for played bytes that no cache held; admission was at most 86% used | Disks 80; 82; 85% busy. Start 0.33 s, slowest 1% 0.86 s. Seek: slowest 1% 0.60 s. Segment 0.09 and 0.70 s. | Of 21.8 ms for a played segment: 9.3 played bytes, 2.3 discarded, 2.2 never requested, 2.4 positioning, 1.3 hiccups, 4.5 idle or background. Gateways: 20% computing, 19% sending, 3% steal, 58% idle. Storage: 11, 19, 4 and 66%. | The busiest tenth of the disks read 4% more bytes than the mean. One gateway was late for a cause of its own. |

A played segment costs a disk the same 17.3 ms as on 225 servers, so nothing on the disks grows with the size. A median segment again took about 90 ms, against 18 and 39 on 225 servers, and the cause is still not traced.
