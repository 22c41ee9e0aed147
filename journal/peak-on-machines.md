# The peak on many machines, with default settings

[library-on-machines](library-on-machines.md) has the earlier runs. They set the admission reserve to 0 and limited the replicas to 5%.
`library-full-peak.yaml` now has the default reserve, replicas in the free space, and the loss of a metadata leader. `test/scale/machines.py` runs it.

## Questions

One machine carries about 6,000 viewers of this scenario, so it cannot answer these:

1. At an eighth of the size: do 194 viewers for each disk pass all six faults with the default admission? How long does the set-up take, and how many cores does each role need?
2. At full size: does the stall of 8.9% of the viewers recur, and does one controller build the replicas and plan for 350,000 viewers?

The script was rehearsed on one machine first, with 24 servers and 16 loopback addresses.

## 225 servers, `1a7295e2`

61 VMs with 196 cores: 40 storage machines of 2 cores in 20 zones, 12 gateways and 4 generators of 6, and 3 members and 2 controllers of 4.
Their traffic passes through tunnels, and their processors differ by up to a factor of 2.

| Window | Viewers | p99 start, s | p99 seek, s |
| --- | --- | --- | --- |
| Paused server | 38,700 | 0.48 | 0.40 |
| Power loss of 6 servers, for 40 s | 39,700 | 0.53 | 0.45 |
| Killed gateway | 40,800 | 0.65 | 0.53 |
| Killed controller | 41,800 | 0.73 | 0.58 |
| Restarted zone | 43,000 | 0.71 | 0.54 |
| Killed metadata leader | 43,600 | 0.76 | 0.59 |
| Peak | 43,500 | 0.76 | 0.62 |

None of 79,231 starts was refused, nobody stalled, one buffer had drained at the end, and all 4.7 million segments were correct. The disks were 60% busy.
**The trial still failed its audit:** with `--extra-copy-fraction 0.845`, the replicas took 62.6% of the library's stored bytes, where 55% are free. 8% of the flash was missing.

- A gateway used 1.6 cores and up to 3.2 GB, the leading controller 1.1 cores, and a member 1.0. The tunnels took about as much again.
- Uploads took 46 s, and 77,000 replicas 8 minutes, at a rate that varied by a factor of 10. The probable cause is that a first fill counted as a growing fleet, whose moves slow all other copies.

Question 1 is answered. The full size gets a smaller budget, and six times the storage cores for its set-up.

## 1,800 servers, `2d654ea3`: failed

203 VMs with 1,328 cores: 72 storage machines and 24 generators of 7 cores, 100 gateways of 6, and 5 members and 2 controllers of 8. The members ran `3c61d315`.
117 of them did the set-up: 72,000 uploads in 2 minutes, and 480,000 replicas in 15, at 100 to 290 MB/s.

### Two bugs before the trial

- **The new cluster did not form.** While no shard is opened, each new storage node read all 16, with hedges to all 5 members: 28,800 connections to each.
  Three members reached the VMs' limit of 20,000 descriptors, and etcd exited. After 25 nodes had opened the catalog, the other 1,775 joined in 5 s.
  A member now does that check for the node, and its ports stop accepting before the limit.
- **A restart deleted a third of the replicas.** The new leader ranked while fewer than 6 nodes had answered, allowed one replica for each range, and removed every alternate.
  Its next pass built them again. A replica is now removed only when its space is needed. The restart of all nodes also began 3,348 repairs.

Both fixes have tests, but have not run on many machines.

### The trial

One generator was 0.8 s late for the start, so 23 of 24 played. The replicas took 43% of the library's stored bytes.

| Window | Viewers | p99 start of the admitted, s | Refused | Stall ratio |
| --- | --- | --- | --- | --- |
| Paused server | 286,000 | 14.5 | 6.2% | 0.53% |
| Power loss of 25 servers, for 40 s | 294,000 | 13.1 | 5.1% | 0.50% |
| Killed gateway | 301,000 | 13.5 | 4.3% | 0.46% |
| Killed controller | 309,000 | 11.9 | 3.3% | 0.25% |
| Restarted zone | 318,000 | 11.2 | 3.6% | 0.14% |
| Killed metadata leader | 323,000 | 11.2 | 3.0% | 0.21% |
| Peak | 324,000 | unfinished | 3.5% | 0.12% |

11.8% of the viewers stalled at least once. All 33.7 million segments were correct. The refusals and stalls began in the warm-up's first seconds, and fell while the audience grew and the faults passed.
The disks were 61% busy, the leading controller used up to 4.1 cores and 3.1 GB, and a member up to 5.2 cores.

**The VMs did not get their processors.** With 61 VMs, the median steal time was 0 to 3%. Now it was:

| Role | Median | 90th percentile | Worst | VMs above 25% |
| --- | --- | --- | --- | --- |
| Storage | 16% | 44% | 61% | 19 of 72 |
| Gateway | 9% | 29% | 60% | 12 of 100 |
| Generator | 16% | 49% | 56% | 10 of 24 |

The median segment took 0.3 s instead of 0.03. The generators' own timers were 106 ms late at the 99th percentile, where 20 ms makes a trial invalid, and 686,000 of their requests failed for lack of descriptors.
The 40 gateways with the most steal time refused 83% of the refused starts, for lack of CPU time or of descriptors. A starved gateway collected up to 12,850 connections of viewers,
and gateways declared themselves unready 437 times. That is the likely mechanism of the earlier run's one silent gateway too, but that run recorded no steal time.

This does not prove that the product would pass on sound machines. The 60 least starved gateways also refused 1.4% of their starts.

### Not built: handing a refused start to another gateway

It would remove most of these refusals. But behind a sticky balancer the stream's bytes would still pass the saturated gateway. Behind a random one, refusals are what bounds the load when half of the gateways are slow.
Both would trade admitted viewers for starts, and neither would have met the limits on delay here.

### For the next attempt

Add a fifth more machines than needed, load them, and use those with the least steal time. Use 40 generators, and start them 2 minutes ahead.

## Questions for the second attempt

All three runs on many machines failed at their slowest gateways. One machine can give gateways unequal CPU quotas, but it carries a fiftieth of the audience, and has neither steal time nor a network.

1. At an eighth of the size: do the changed gateways pass every window on unequal VMs? A failure there costs a tenth of one at full size.
2. At full size: does every window of `library-full-peak.yaml` pass, and do the fixes of the first attempt hold?

Two things changed besides the product, and neither run separates their effects from [the gateways' change](unequal-gateways.md):

- **The balancer.** The generators now select the less busy of two random gateways, as Envoy does by default. On one machine, the old gateways failed with it, and the new ones failed without it under heavy steal time.
- **The machines.** At full size, gateways have 8 cores instead of 6, and the hosts took far less of their time.

## 225 servers: passed

62 VMs with 197 cores ran `library-peak-eighth.yaml` once, with `33346275` before it was rebased. All windows passed with a p99 start of 0.29 to 0.34 s, up to 43,968 viewers, or 195.4 for each disk.
None of 79,942 starts was refused, nobody stalled, and all 4.8 million segments were correct. Gateways passed a tenth of the starts to others. The replicas took 45% of the library's stored bytes, where 55% are free, and passed their audit.

## 1,800 servers: passed, with 13 refusals

227 VMs with 1,576 cores ran `library-full-peak.yaml` once: 80 storage machines and 40 generators of 6 cores, and 100 gateways, 5 members and 2 controllers of 8.
The gateways ran `91c95824`, and the other roles `0f1e7be5` before it was rebased. Disks are emulated, bytes are scaled by 1/1,000, and the 72,000 videos are a sample of 40 million. Each server has flash for 1.5% of its source bytes.

| Window | Viewers | Median; p99 start, s | p99 seek, s | Refused | Stalled |
| --- | --- | --- | --- | --- | --- |
| Premiere of 50,000 | 30,400 on average | 0.16; 0.46 | | **12** | 0 |
| Paused server | 309,400 | 0.32; 0.78 | 0.57 | 0 | 0 |
| Power loss of 23 servers, for 40 s | 317,000 | 0.32; 0.72 | 0.51 | 0 | 0 |
| Killed gateway | 325,200 | 0.28; 0.69 | 0.54 | 0 | 0 |
| Killed controller | 333,900 | 0.27; 0.69 | 0.50 | **1** | 0 |
| Restarted zone of 90 servers | 343,600 | 0.28; 0.76 | 0.54 | 0 | 0 |
| Killed metadata leader | 349,400 | 0.27; 0.65 | 0.50 | 0 | 0 |
| Peak | **350,085** | 0.22; 0.55 | 0.45 | 0 | 0 |

Every window met the scenario's limits, and all 37.7 million segments were correct. **The target of no refusal was missed** by 13 of 633,166 starts.
Twelve were in the premiere's first 4 s, when health named at least 20 storage nodes at their limit. One came a second after the controller was killed. Neither cause was traced further.
The generators' scheduling lag had a p99 of 5 ms. The replicas took 42% of the library's stored bytes.

| Role | Steal time: median; 90%; worst | Busiest process: cores; GB; descriptors |
| --- | --- | --- |
| Storage | 2; 15; 34% | 0.11; 0.1; 1,500 |
| Gateway | 1; 11; 31% | 2.4; 5.8; 5,700 |
| Member | 4; 15; 15% | 2.6; 3.2; 2,400 |
| Controller | At most 6% | 1.9; 2.2; 3,400 |

Gateways passed about a sixth of the starts to others, and declared themselves unready 3 times instead of 437.
Both fixes of the first attempt held: the new cluster formed within 30 s, and the number of replicas was the same after the controller's failover.

### What went wrong, and leads

- The first start of the trial was void. The generators were given 48 s, and needed up to 80, although the first attempt's advice said 2 minutes. Each lists all videos, 40 at once. No viewer had started, and no fault had been applied.
- When the set-up restored the disks' real service times, the controller queued 49,000 changes of replicas, and 3.6% of the assigned flash waited for its write limit.
- Before any fault, health said for about 30 s that 2 videos lacked fragments. Moves were running, and no repair followed. The cause was not found.
- Five trials on one machine, of any length and all with replicas in a reserved area of the disk, each counted one corrupt copy without an injected fault. The gateway's checksum caught it. The cause was not found, and the runs on many machines have no such area.

## Questions for the peak without flash

The brief's servers have one hard disk and 32 GB of memory. That hardware [failed on 225 and 600 servers](where-the-time-goes.md), at the slowest gateways, and has not run since gateways pass load to each other.
`library-full-peak-memory.yaml` and `library-peak-eighth-memory.yaml` differ from the scenarios above only in that hardware. One machine carries a fiftieth of their audience, so it cannot answer these:

1. At an eighth of the size: does every window pass without a refusal, with disks that are about 80% busy instead of 60%? Do the changes since v0.8.0 (start-up, markers, revocation) slow the set-up or fail a fault?
2. At full size: does every window pass, although the busiest of 1,800 disks is further from the mean? Are [the last 13 refusals](unequal-gateways.md#the-last-13-refusals-at-full-size) gone? Their fixes have only unit tests.

## 225 servers without flash: passed

62 VMs with 226 cores ran `library-peak-eighth-memory.yaml` once, with `54654a4a` and one added log line for each refusal. It has the windows and limits of the flash scenario, and default settings.
All windows passed with a p99 start of 0.44 to 0.53 s, up to 43,969 viewers, or 195.4 for each disk. None of 79,942 starts was refused, nobody stalled, and all 4.76 million segments were correct.
The disks were 80% busy with playback, and admission at most 89% used. The replicas took 48% of the library's stored bytes. [The table](where-the-time-goes.md#225-servers-without-flash-54654a4a) shows where the time went.

- Gateways had 8 cores instead of the 5 of the run that failed, and the balancer preferred the less busy one. So this run does not separate the product's gain from those changes. Steal time averaged 6 to 12% for each role.
- The gateway that had been killed declared itself unready for 3 s, when its traffic returned. No start was refused, and the cause was not traced.
- `--extra-copy-fraction` 0.80, 0.76 and 0.705 gave 60.5, 57.5 and 50.2% of the library, where `bench check` estimates 0.865 for 55%. The set-up builds replicas without disk emulation, so the controller ranks them for the VM's disk.
  Once the emulation had returned, 8,600 changes stayed queued through the trial. That can only lower the result.

### A question before the full size

The catalog's start-up, the storage nodes' reports of their last commits and the registration have changed since v0.8.0, and their cost grows with the number of nodes. One failed set-up at full size would use most of the machine time.
Does a cluster of 1,800 storage nodes, 100 gateways and 16 shards form, and pass the faults under a light load? That needs a sixth of the cores.

It does. 70 VMs with 268 cores ran `f539a618` once, with 7,200 videos and 15,000 viewers. The cluster formed in 30 s, and every window passed without a refusal or a stall.

- A restarted zone took up to 25 s to return, because 45 nodes shared 3 cores for their handshakes with 100 gateways. After the power loss, that exceeded the repair delay and began 233 repairs. The full size gets 18 nodes on 6 cores.
- A node that is not ready refuses the handshakes of readers, and logs that as a warning: 123,000 lines in this run.

### The same eighth after the changes of replicas and reads

The fill of replicas, the choice of reads and the moves changed before the full size ran, so the eighth ran again, with `5ec3ae31` and the changes up to `5d210c10` before they were rebased.
It passed with a p99 start of 0.56 to 0.68 s, and without a refusal or a stall, although steal time averaged 15% on storage machines, 17% on gateways and 24% on generators.
`--extra-copy-fraction 0.73` gave 54.8% of the library after the set-up, and 51.5% at the end.

## 1,800 servers without flash: passed, with 33 refusals

247 VMs with 1,696 cores ran `library-full-peak-memory.yaml` once, with `6fa78c5a`: 100 storage machines and 40 generators of 6 cores, and 100 gateways, 5 members and 2 controllers of 8.
The gateways logged each refusal, and the controllers got [one fix](bugs/fill_limit_ignores_shards.md) during the set-up. The settings were the defaults, with the scaled memory caps and `--extra-copy-fraction 0.715`.

| Window | Viewers | Median; p99 start, s | p99 seek, s | Refused | Stalled |
| --- | --- | --- | --- | --- | --- |
| Premiere of 50,000 | 30,400 on average | 0.16; 0.54 | | **22** | 0 |
| Paused server | 309,500 | 0.34; 0.82 | 0.58 | 0 | 0 |
| Power loss of 18 servers, for 40 s | 317,000 | 0.33; 0.84 | 0.61 | 0 | 0 |
| Killed gateway | 325,200 | 0.33; 0.88 | 0.62 | 0 | 0 |
| Killed controller | 333,900 | 0.31; 0.80 | 0.56 | 0 | 5 |
| Restarted zone of 90 servers | 343,600 | 0.33; 0.88 | 0.62 | **10**, one of them in the premiere | 1 |
| Killed metadata leader | 349,400 | 0.33; 0.83 | 0.58 | **1** | 0 |
| Peak | **349,903** | 0.34; 0.91 | 0.66 | **1** | 3 |

Every window met the scenario's limits, and all 37.6 million segments were correct. Nine viewers stalled, for 6.9 s in all. The generators' scheduling lag had a p99 of 4 ms.
The disks were 79% busy with playback, admission at most 86% used, and the replicas took 45% of the library's stored bytes, where 55% are free. [The table](where-the-time-goes.md#1800-servers-without-flash-6fa78c5a) shows where the time went.

**The target of no refusal was missed** by 33 of 633,166 starts, and 2 more in the warm-up. The cluster had headroom for each of them.

| Refusals | Cause | State |
| --- | --- | --- |
| 21, in the premiere's first second | [The plan had no budget for the premiere.](bugs/premiere_lacks_budget_in_large_cluster.md) That probably explains 12 of the earlier 13 too. | Fixed in `36be4936`, which has not run on many machines |
| 12, all on one gateway | [Its segments were late, and it refused starts that others could have taken.](bugs/peak_refuses_a_few_starts.md) | Fixed later |
| 2, in the warm-up | [A gateway's share of a cold video is under two starts.](bugs/peak_refuses_a_few_starts.md) | Fixed later |

No start was refused after the controller's kill, where the earlier run had one.

| Role | Steal time: median; 90%; worst | Busiest process: cores; GB; descriptors |
| --- | --- | --- |
| Storage | 2; 8; 18% | 0.07; 0.1; 1,500 |
| Gateway | 2; 6; 18% | 2.1; 2.5; 5,200 |
| Generator | 3; 8; 22% | |
| Member | 2; 8; 8% | 2.5; 3.1; 2,400 |
| Controller | 3% | 2.0; 2.5; 4,400 |

**No earlier build ran this scenario,** so the result shows what the product does, and no gain. Against the failed run on 600 servers, gateways had 8 cores instead of 5 and a least-requests balancer. Against the run with flash, storage machines had 18 servers instead of 22.

### What went wrong, and leads

- The set-up took 16 minutes instead of 9. No replica was built in its first 4 minutes, so the benchmark gave up and was started again. Measuring the disks took 1 minute. The first ranking then took 90 s, for an unknown reason, on a controller with 23% steal time.
  For 100 s more, 65,000 tasks ended without a copy. They probably stored each version's runs, without which the ranking has no load.
- When the controllers were replaced, the new leader reported a budget of 0 for some seconds, and the benchmark took the replicas for complete at a quarter of their bytes. The rest of the set-up was done by its single steps, so only the audit after the trial checked the budget.
- The controller had ranked for the VMs' disks. When the load began, it had assigned 58% of the memory that it assigned 2 minutes later, and 55,000 to 70,000 changes of replicas stayed queued through the trial.
- `playback.viewers` in the status fell to 306,000 while 350,000 played. The eighths showed 40,000 for 44,000. That was not investigated.
