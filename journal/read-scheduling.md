# Read scheduling: what each mechanism gains

**Problem.** With 1% × 400 ms hiccups that hold a channel, a server at half load is blocked about 13% of the time, so most
reads of 8 fragments meet a blocked server. Starts must finish in 250 ms all the same, and near capacity hedges may add
only 5% of the reads.

## Tuning in simulation

`internal/scheduler/simulation_test.go` runs the real selector and hedger against modelled servers, without a plan. The
figures are p99 startup in ms (hedges as a share of reads), one seed, with noise of about ±25 ms. Fleets have 48 servers.

| Rule | Load 0.47, 5-20 ms | The same, 64 gateways | Load 0.47, 20-60 ms | Load 0.95, 5-20 ms |
| --- | --- | --- | --- | --- |
| Start: backlog scale 100 ms; hedge the missing fragments after 2 × the lower quartile | 222 (1.7%) | 258 | 304 | 414 (2.4%) |
| Without the reader's own outstanding reads in the backlog | 322 (2.2%) | 280 | 301 | 439 (2.2%) |
| Backlog scale 20 ms | 170 (1.3%) | 236 | 272 | 411 (2.5%) |
| Backlog scale 5 ms | 165 (1.3%) | 236 | 249 | 410 (2.4%) |
| One spare hedge | 168 (2.0%) | 216 | 225 | 407 (2.6%) |
| Hedge after 1.2 × the quartile | 166 (1.8%) | 187 | 209 | 401 (2.6%) |
| **Chosen:** scale 20 ms; an urgent read requests all 12 at once | 107 (3.0%) | 121 | 100 | 272 (3.6%) |

Rows 2 to 6 each change one thing in row 1. Immediate hedges are cheap because only about 4% of reads are urgent, and
because the request that loses is usually still queued. They are off when the servers answer from the page cache, where
they would only cost CPU.

What did not work:

- **Adding a server's current silence to its backlog:** within noise once the scale was 20 ms. The outstanding reads already say it.
- **Postponing prefetches while 2, 3 or 4 of a video's servers are blocked**, to keep a fifth from blocking. I expected this
  to be the fix for small fleets. On 16 servers of 1-4 ms it made p99 worse, 294 to 299-338 ms, probably because the postponed
  reads start together.
- **Hedging every read early at half load.** It used 12-15% hedges and raised p99 startup from 110 to 134 ms (126 to 153 with
  64 gateways): every extra read can be a hiccup. For viewers with a buffer it now fades out between utilization 0.2 and 0.4.
- **Shifting reads toward slow servers** to even out the hiccups, and **pacing prefetches** at the gateway: in runs of 1,500-3,000 s the
  share of starts over 250 ms stayed at 0.1-0.2% on 48 servers and 0.3-0.6% on 16 servers of 3-10 ms, whatever the rule.
- **Other decay of old reports** (exponential, 0.5 to 5 s) **and √gateways** in place of gateways: no difference at load 0.96.

## Each mechanism on a real cluster

24 storage processes of 8-32 ms, one channel, 1% × 400 ms hiccups, 200 videos, Zipf 0.8, 2 gateways, 60 s, seed 1; six trials
at a time on an 8-core machine. **One trial per cell**, with 190 to 350 starts and seeks, so a p99 is nearly the maximum.
A cell is the larger of p99 startup and p99 seek, in seconds; bold fails the limits. `full` runs without admission.

| Policy | Load 0.46 (limit 0.25 s) | Load 0.95 | Its median segment latency | Load 0.67, the hottest server paused |
| --- | --- | --- | --- | --- |
| `full` | 0.08 | 0.31 | 0.54 | 0.27 |
| without feedback | 0.09 | 0.33 | 1.72 | 0.21 |
| without prices | 0.12 | 0.17 | 0.47 | 0.34 |
| without deadlines | **0.55** | 1.36 | 0.54 | 0.67 |
| without hedging | **0.50** | 0.82 | 0.52 | 0.48 |
| without pause detection | 0.07 | 0.24 | 0.59 | 0.15 |
| `model` | **1.11** | **over 7, 63 viewers stall** | 3.19 | **8.0, 14 stall** |
| with feedback | **0.58** | 1.70 (see below) | 0.47 | 1.01, 2 stall |
| with deadlines | **0.49** | 0.74 | 1.48 | **8.2, 5 stall** |
| with hedging | **0.68** | **3.25** | 1.26 | **2.41** |
| with pause detection | **0.78** | **3.25** | 1.23 | **2.64** |
| `least-loaded` | **0.45** | 1.98 | 0.59 | 0.66 |

- The 250 ms target needs deadlines **and** hedging: deadlines identify the few reads that deserve all 12 fragments.
- Deadlines alone or feedback alone carry load 0.95, and feedback alone nearly survives a pause, because unanswered reads count as backlog.
- **Prices gain nothing measurable once there is feedback.** In 12 pairs of trials at load 0.97 (16 to 96 servers, 1 to 8 channels,
  8 to 160 ms, 1 to 8 gateways, films and clips), efficiency was 0.92-0.99 with prices (one invalid trial aside) and 0.93-1.00 without.
- **Pause detection gains nothing here**, since feedback and hedges cover it. It remains for idle disks, where the backlog
  shows nothing, for admission and uploads, and for when the hedge budget is empty.
- Pause detection and hedging cannot explain `model`'s gain at load 0.95, where nothing pauses. That is the variation
  between placements, and shows how far a single trial can be trusted.

[mechanism-gains.md](mechanism-gains.md) has the same comparison on 48 servers with three seeds.

### Two invalid trials, and their cause

Two trials reached only 0.66 and 0.74, and the rebalancer had started 40-100 moves before their load began. I first blamed the
moves, then the estimator. Logging the upload weights showed the likely cause in this code: during the catalog's upload the gateway was
short of CPU time just when its idle heartbeats went out, and suspected healthy servers. In 15 of 18 set-ups that affected 6-21% of the
placement decisions. Waiting 1 s longer was not enough (still 14 of 18 set-ups, up to 24%). Uploads and admission now disregard a
node only if a *read* has waited for it; that version was not measured in the same way. The `model,feedback` cell is a repetition.

## Half load on other fleets

One trial each, p99 startup / seek in seconds, with a seek every 20-30 s:

| Fleet | Result |
| --- | --- |
| 24 servers, 4 channels, 20-60 ms | 0.10 / 0.07 |
| 48 servers, 20-60 ms | 0.18 / 0.11 |
| 24 servers, 5-20 ms, 32 s clips, no CMCD | 0.12 / 0.17 |
| 16 servers, 3-10 ms, no CMCD | 0.17 / 0.22 |
| 12 servers, 1-3 ms | **0.28 / 0.25** |

Later 60 s and 45 s trials missed on the 16 servers (0.26 / 0.32, at a realized load of 0.50) and once on `half-load` (2 of 94 starts late,
while other trials were setting up on the machine). After the gateway learned to recognize a seek to the next segment, nine
trials passed.

The last row misses. There two thirds of the busy time is hiccups, so at load 0.46 a server is blocked 31% of the time, and 11.5% of the time for more than
another 250 ms. With its own 1% risk, at least 5 of the 12 are that late for about 1.1% of the starts. No choice of fragments avoids that.

## Urgent copies

The optimizer's moves and extra copies first ran as foreground reads with a 4 s deadline: after starts, before paced viewers.
But 128 copies of 16 blocks each can be pending, and a block of a dead server costs 8 reads. They took whole disks from the
viewers and, after waiting 3.5 s, passed the starts too. They now have their own class, with 40% of a busy disk.

| Scenario | Foreground, 4 s deadline | Own class |
| --- | --- | --- |
| 4 of 48 servers (40-100 ms) killed at load 0.67, seeds 1 and 2 | fails: 12 and 15 viewers stall, p99 seek 4.5 and 5.9 s | passes: no stall, 0.63 and 0.62 s |
| `crowd`, seeds 1 and 2 | 0 and 8 viewers stall, p99 start 0.42 and 0.32 s | no stall, 0.22 and 0.17 s |
| `fault-kill-four` | passes, p99 segment latency 5.9 s | passes, 1.4 s |
| 4 of 24 servers (8-32 ms) killed at load 0.67, seeds 1 and 2 | 12 and 9 starts refused | 17 and 0 refused |

The last row still fails, without a stall: a hot video's four fastest servers are about a quarter of that fleet. On 16 servers,
72 of 99 starts were refused. A repetition on 24 servers refused 40 starts, and without admission carried only 0.47: videos that are
down to 8 fragments force reads from the slowest servers until they are repaired. With *equal* servers, 24 pass; 16 refuse 15 of 97
starts, and pass without admission. Repairing the most watched videos in the expedited class might close this gap; it was not built. Only the 40% share was tried.

## The rules in v0.5.0

### Selection

Each copy has the weight `exp(-cost)`, where the backlog is the time that its disk needs for the reads that it already has:

```
cost = min(3, (price - lowest price) / 0.1) + backlog / 20 ms     with a plan
cost = -ln(node's rate) + backlog / 20 ms                         without one
```

The weights become probabilities that sum to 8, and 8 distinct fragments are drawn with exactly those probabilities.
[optimizer](optimizer.md) explains the prices. Without windows, the backlog comes from the queue length in the node's
last response, and idle nodes serve the 8 data fragments, which need no decoding. Copies, repairs and downloads read from the
nodes with the most spare capacity.

### Hedging

A **hedge** is an additional fragment request for a late read. When 8 fragments have arrived, the others are cancelled. A read
is **urgent** if its deadline is at most 1.5 s away.

With windows, an urgent read is hedged 40 ms after the time that the reports predicted, and any other read when it becomes
urgent or takes far longer than predicted. The hedge reads one block, unless the node is so late that it is replaced for the
whole window. Hedges are limited to 12% of the disk operations.

Without windows, an urgent read on busy disks requests all 12 fragments at once, and other reads are hedged after the 98th
percentile of their latency. The limit is 3.5% of the requests on busy disks, and 15% on idle ones.

### Failures

A late read sends its node a heartbeat. Heartbeats bypass the disk queue, so they distinguish a paused node from a busy one.

| Event | Reaction |
| --- | --- |
| A heartbeat is unanswered for 100 ms plus 4 round trips | The node is suspected until its next frame. New reads avoid it, and pending ones are replaced. |
| No answer for 8 s, or the connection fails | Its reads are replaced. It is dialed again every 50 to 750 ms. |
| The decoded segment has the wrong checksum | Block checksums identify the bad fragments, which are replaced and reported for repair. |
| A node does not have the copy | The copy is replaced, and the gateway reloads the record. |
| Fewer than 8 fragments are on healthy nodes | Every holder is tried, and the record is reloaded each second. |
| Fewer than 8 fragments remain possible | The read fails with an error that names each node and its cause. |

## The rules after v0.7.0

A gateway prefers the holders that need no disk operation, and then those with a low price and
a short queue. Disks that are too fast for windows are not asked for reports, because every response carries their queue length anyway.

When a read is late, the gateway sends:

- A **hedge**, which is a request for one more fragment, or for a second replica. Once 8 fragments have arrived, the other requests are cancelled. With windows, hedges are limited to 12% of the disk operations.
- A heartbeat to the late node, which bypasses the disk queue. A busy node answers that, and a paused one does not. After 100 ms and 4 round trips without an answer, reads avoid the node.

A node with a hung disk answers heartbeats. A request that has waited for 2 s is therefore replaced outside the hedges' limit, if another holder has under 0.5 s of queued work,
if the node reports that the disk has completed nothing for 2 s, and in any case once the read has missed its deadline by 4 s.
