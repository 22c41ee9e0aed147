# Using the spare capacity for repair and drain

**Target.** With playback at 70% of capacity, a repair or drain uses at least half of what is left, and playback stays smooth.
All runs: `fault-repair.yaml` and `fault-drain.yaml` (48 servers, about 1,100 spare operations/s), on a machine whose load
average was 70 to 1,200. Steps 1 to 3 are single runs of seed 1, and other parts of the system changed between steps.
Decoding one 10-minute copy takes 1,370 operations, so the roofline is about 0.8 copies/s.

The controller sets no rate. The disk queues already give background operations exactly the spare capacity, and react
within one operation, where a controller would need seconds. The controller only has to keep them supplied.

| Step | Repair: spare use, copies finished | Drain: spare use |
| --- | --- | --- |
| 1. Four tasks for each node (192); a drain copies from the draining node | 0.87, **none** in 40 s | **0.13** |
| 2. 6 tasks; a drain also decodes | 0.36, 11 in 55 s | 0.25 |
| 2. 16 tasks | 0.41, 5 in 55 s | 0.50 |
| 3. Sources chosen by spare capacity, 12 tasks | 0.46, 10 in 55 s | 0.57 |
| 3. The same, 24 tasks | 0.62, 12 in 55 s | 0.70 |
| 4. Adaptive number of tasks, seeds 1-3 | 0.69-0.73; 1, 0 and 0 in 40 s | 0.70-0.86 |
| 5. Oldest copy first, seed 1, otherwise as step 4 | 0.67, 8 in 40 s | |
| 6. Later build, seeds 1-3 | 0.67-0.68; 34, 29 and 13 in 40 s | 0.64-0.72 |

No viewer stalled in any run.

**Step 1 met the repair target and was useless.** 192 copies shared the capacity equally, so the first would have finished
after minutes, a failover would have discarded all of them, and "most endangered first" meant nothing. Spare use is not
enough as a measure; count finished copies too.

**The drain was limited by the draining node.** A direct copy costs 2 operations a block against 9 for decoding, so it looked
like the obvious choice. But one node's spare capacity is 1/48 of the fleet's here, and 1/1,800 in production. Now a
drain reads 2 copies directly (more with more channels) and decodes the rest.

**Fewer tasks did not finish sooner as expected (step 2),** because total throughput fell to about 450 operations/s. Background
reads chose sources as playback does, by rate and foreground backlog, so they queued behind the fastest servers, which have
little to spare. Choosing by (own outstanding background reads + 1) / spare rate raised spare use by 0.05 to 0.07 with fewer
tasks (12 against 16).

**No fixed number of tasks is right.** Throughput also decayed during a run. The likely reason is that copies limited by a busy
server accumulate in the slots. The limit now rises by 8% a second while spare use is below 0.6 and falls above 0.75.

**That brought back the first problem (step 4),** since the limit keeps rising. The fix was in the queue order, not in
the limit: a background operation's deadline is the start of its copy, so old copies finish first and young ones use only what
they leave. The advance is capped at a minute, so that no read reaches its timeout, and endangered copies get another minute.

Step 6 is not comparable with step 5 in copies finished. The catalog includes 4-minute videos, and the scan order had
changed, which decides the mix that is repaired first.

## Idle clusters

Rebuilding 2.5 MB segments on 16 real processes gave 59-99 MB/s with a load average of several hundred, and 217-284 MB/s at about
60. Each rebuilt byte is 8 bytes read over TLS. This path was not optimized.

## The control plane at 1,800 nodes

The first measurement, 1.2 cores, was too good: the simulated gateways reported reads but no playback rate, so the planner had
almost no load to price. With it the leader takes 1.8-2.0 cores: planner 0.52, garbage collector 0.25, and most of the
rest in 1,940 HTTP calls a second. That is at the limit of 2 cores. Polling idle nodes less often, or streaming their
status, would be the next step.

## Hard disks

**Target.** 10 TB in an hour on 1,800 disks is 1.54 MB/s rebuilt for each disk. With 8 reads and a write for each byte, that is
7% of a disk's time in transfer alone.

`hard-disk-rebuild.yaml` empties one of 48 servers. The rate is the growth of the stored bytes over the next 120 s, scaled back by
1,000; it includes the 2 to 18 moves of each run. The first rows had a load average of 40 to 100. Every run met the smooth-stream limits.

| Sources are read | Viewers for each disk | Rebuilt for each disk | 10 TB on 1,800 disks |
| --- | --- | --- | --- |
| One block in each operation, seed 1 | 80 | 0.67 MB/s | 139 minutes |
| In windows, seeds 1 to 3 | 92 | 1.80, 2.08, 1.73 MB/s | 51, 45, 53 minutes |
| The same at `2c49a3b` on idle machines, seeds 1 and 2 | 106 | 1.94, 1.66 MB/s | 48, 56 minutes |

This is optimistic: the benchmark uploads its longest videos first, so they are also repaired first, and their fixed
costs weigh least. 92 viewers are 80% of the target capacity, and 106 of the measured one.

The limiter had estimated background time as operations times the mean time of a playback operation, which fails once their sizes
differ. Nodes now report that time. The runs settled near one task for each disk, so the limit of 1,024 tasks became 2,048.
