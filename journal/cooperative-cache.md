# One cache out of all gateways

**Problem.** Private caches all hold the same few videos. In simulation they gain 1.08 times in viewers for each disk, and one cache of their total
size, with the true popularity known, 1.25 times. A real cache has to learn the popularity, and must not cost CPU where disks are idle.

## Where an object lives

| Option | Outcome |
| --- | --- |
| Route each video to one gateway, which reads for the others | Four of five requests are misses, and each would cross the network twice. A read may wait for seconds, which looks like a pause. Not built. |
| Hash each object to a gateway, and push what it wants | Every fill costs a transfer, and no gateway sees all of a video's viewers. Not built. |
| A directory for each video; the object stays with its last requester | Chosen. A miss costs one small call, and a hit one transfer. |

A directory alone uses only the memory of the gateways that receive requests, so a full gateway offloads to one with a lower price. Three things
went wrong in a test whose working set is 75% of four caches:

- The price rose only with evictions, so a gateway filled up before it offloaded, and 2% of the set was lost. Memory now has a price from 90% on.
- An offload to a gateway that still had its old replica changed nothing, and up to a third was lost. The replica is now promoted.
- Replicas of objects seen twice would outrank the only copies of objects seen once. A replica now competes only above one local request a second.

While the disks are under 30% busy, one lookup leases the next 16 objects, and hits are reported every 30 s. That still misses the target of 5% more CPU:
with 4 gateways, 24 MB caches and 620 viewers on a loaded machine, gateways and nodes used 1.32-1.50 cores against 1.22-1.27 for 7cb0049, all other
changes included. Offloads were the suspect, but turning them off gave 1.32-1.36.

## What to evict

With windows, a hit saves nothing unless its neighbours are hits too. So the simulation in `reuse/simulation_test.go` counts windows of 13 objects:
2,000 videos with Zipf 0.8, a cache of 0.5%, minutes 2 to 8 after a cold start, one seed.

| Policy | Gain in requests | Gain in windows |
| --- | --- | --- |
| A preloaded ranking by true popularity and position | 1.26 | 1.25 |
| Measured popularity of each object, 32 eviction candidates | | 1.19 |
| With the time until the nearest following viewer | 1.29 | 1.23 |
| With 256 candidates | 1.30 | 1.24 |
| With 128 candidates and a stronger prior against chance repeats (chosen) | 1.30 | 1.25 |
| Following viewers, and true popularity by video with a two-step profile of position | 1.29 | 1.23 |

A calculation had promised 1.37 from following viewers. It ignored that starts and seeks fetch a minute at once, unannounced, and that each
run of hits wastes part of a window at both ends. Counting by video was expected to beat counting by object, and did not: viewers pass through
consecutive objects, so their counts agree, and they also capture where viewers leave.

In `hard-disk-cached.yaml`, 14.5% of requests hit after a warm-up of 105 s (overloaded, at 135 viewers for each disk), and 18.3% after 5 minutes (at 115).
The marginal object of a catalog of 40 million is requested about every 4 minutes, so a shorter run mostly measures first requests.

## Windows on gateways

Windows and cached objects share `--cache-bytes`. By calculation, doubling a window of 13 segments saves as much disk time for each byte as
caching objects that wait about 100 s, so windows get what such objects leave, and at least half.

Without memory on the nodes, a stream that is balanced by request made each gateway read its own window, and the disks read 1.45 to 1.8 times what was
delivered. Such reads now go to the gateway that started the stream. The first version read locally after half of the slack. At saturation that doubled
the reads, and 105 viewers for each disk collapsed to 28. Now only a failed heartbeat ends the wait.
At 100 viewers for each disk, with all memory on
the gateways, the disks were then 72% busy and read 1.09 times the delivered bytes; without forwarding they were 99% busy at 85.
Refusing a window memory that holds popular objects cut windows short: 0.88 operations for each played segment against 0.78. Only pins are protected now.
These are single runs on a loaded machine.

## The rules in v0.5.0

The gateways' caches act as one. For each video, one gateway is the **coordinator**: it hears of every request, remembers which gateway holds
each object, and forecasts the object's next request from the nearest following viewer and from its popularity. A cache evicts the object
with the longest expected wait.

- A gateway that misses takes the object from its holder, and becomes the new holder. The old copy is evicted first, unless its gateway gets
  over one request a second for it. A full gateway passes new objects to one with spare memory.
- A gateway that does not answer within 0.15 to 1 s, depending on the viewer's buffer, is skipped until its next heartbeat.
- Where gateways hold the windows, the gateway that started a stream reads for it.
- A remuxed file's video and audio share one object. After the video request, the audio stays cached until it is served or for 2 minutes; after the
  audio request, the object stays for 30 s. With `--cache-bytes 0`, the storage nodes hold it instead.
- A range of at most an eighth of a segment reads only the one or two data fragments that contain it, verified by their block checksums.

## Removed in v0.6.0

Storage nodes had since got a cache of their own. `hard-disk-cached.yaml` of a4af35a ran at 166 offered viewers for each disk, with its 171 GB either on 4 gateways or on the 48 nodes.
The seeds were 8101 to 8103, and the two variants ran at the same time on two 8-core VMs. All six passed.

| Memory on | Playing for each disk | Disk utilization | Operations for each played segment | p99 start, s | Gateway cores |
| --- | --- | --- | --- | --- | --- |
| Gateways | 164, 168, 167 | 0.99, 0.98, 0.99 | 0.75, 0.72, 0.75 | 0.53, 0.47, 0.46 | 2.7-2.8 |
| Storage nodes | 164, 169, 167 | 0.88, 0.90, 0.91 | 0.58, 0.58, 0.59 | 0.29, 0.32, 0.27 | 1.8 |

The first run on gateways had a scheduling lag p99 of 26 ms. Nodes do better because the memory also lengthens their windows. f8803d7 removed the directory, the forecasts and the gateways' windows.
The cache that remains evicts by each entry's own request rate. The cost is that hard disks whose nodes have no memory now get no windows.
