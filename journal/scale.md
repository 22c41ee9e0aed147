# Running at full size

The stand-in is cloud VMs whose traffic passes through a user-space tunnel. The tunnel costs as much
CPU as vodstore does: on a 2-core gateway at 10,000 fragment reads/s, vodstore used 0.5 core and the
tunnel 0.75, with 15% stolen by the host. So the sizing follows the tunnel, not the product.

## 108 servers on 20 machines

21,000 viewers at 76% of the roofline passed at the first attempt (p99 startup 0.48 s). One surprise:
6 repairs ran without a fault. The likely cause was one failed poll that marked several holders down
at once, which allows an immediate repair. A node is now down after two consecutive failures.

## 1,800 servers on 243 machines

All 1,800 nodes were up within seconds, and 100,000 videos were uploaded in 166 s, limited by the one
2-core client.

**Bottleneck 1: the load generators' listing.** All 36 listed the catalog through the first gateway
of their list, 3.6 million records through 2 cores, and missed their start time by 57 s. Each now
starts on a different gateway.

**Bottleneck 2: reloading the node registry.** The benchmark changes the injection of all 1,800 nodes
before it measures. Each gateway polled one key every 200 ms and listed the whole registry whenever it
had changed: 100 gateways x 5/s x 1,900 entries. All five metadata members went to 100% CPU and 4 GB,
elections followed, the p50 startup reached 7 s and a fifth of the starts failed. Running streams did
not stall, since they need no metadata. A rolling change of zones or a mass drain would have done the
same in production. Nothing like it was visible at 108 servers and 4 gateways, where the product of
the two is 400 times smaller.

| Option | Verdict |
| --- | --- |
| An etcd watch | Silent on a paused member, which is why the registry is polled |
| A range with a minimum revision | etcd still reads every value and filters afterwards |
| A change log with a sequence number | One contended key for all concurrent updates |
| Wait 2 ms for each registered node after a reload | Chosen. A watcher then costs at most 500 entries/s at any size; an isolated change still arrives in 200 ms, and a burst within 4 s |

**Bottleneck 3: periodic placement refresh.** Every gateway reloaded each version in use once a
minute, as a guard against a lost notice. With about 2,000 versions on each of 100 gateways that is
over 3,000 lookups/s against 600 starts/s. The period is now 5 minutes; notices, starts and missing
copies still refresh at once.

## The full peak

The first attempt, with 2-core gateways and 3-core storage machines, carried 310,000 viewers with the
machines at 90%, and was stopped. With one more core on each, and the cheaper reads of
[scheduler-wakeups.md](scheduler-wakeups.md), the complete run passed; [figures-v0.4.0.md](figures-v0.4.0.md) has its figures.

Seen in that run:

- **A new leader overestimates demand.** Its first status showed 202,000 segments/s instead of 85,000,
  and admission refused 124 of the premiere's starts in the next seconds. The gateways' first report
  covers the whole time without a leader, which is the likely cause.
- **A cold start of the whole audience.** 103 starts were refused in the first minutes, while the
  hottest videos got their extra copies. At load 0.92 that took 40 s, with segments of up to 20 s.
- **The tail bound is exceeded under faults**: P(latency > 2 s) was 0.0008 against 2e-9. It assumes
  FIFO queues and no faults; deadline queues delay viewers with full buffers on purpose.

Wrong guess: that `least-loaded` would collapse under a premiere of 14 times its servers' rate.
Coalescing of concurrent reads, which every policy has, absorbs most of it, since the queues hold each
read for seconds. Its premiere audience hardly stalled (9 viewers) but started late; the 5,880 others who
stalled were watching other videos.

## The refusals after an election

The guess above was wrong. The 202,000 segments/s and the 124 refusals were two unrelated faults.

- **The rate was a display error.** The playback counters covered the whole time without a leader, and were divided by
  the demand tracker's interval, which restarts after 5 s. The planner never saw that number. The status now uses a
  gateway's first report only as the start of the window.
- **The refusals came from unknown positions.** Step 1 of a term asks for placements, step 2 has them and allocates the
  positions, and only step 3 fills those. In step 2 the premiere's rate was therefore spread evenly over its 20 minutes,
  most of which have no extra copies, so its home servers looked saturated and its budget was 0 for one plan. Positions
  are now allocated when a placement with extra copies arrives.

| Refused starts after the leader is killed | Before | After |
| --- | --- | --- |
| Simulation, 200 servers (`TestElectionDuringCrowdRefusesNoStart`) | 44 | 0 |
| 96 processes, `premiere.yaml` at load 0.78 with a 20-minute video and a kill at 90 s; seeds 5, 6, 7 | 7, 1, 4 | 0, 0, 0 |

The two faults appeared in the same second, which made one look like the cause of the other.

## The controller's CPU

`BenchmarkControlPlane` had shown 1.8-2.0 cores on an overloaded machine, and shows 1.38 on eight idle cores. But its
simulated gateways reported a video only in the second in which it was read, whereas real ones report every playing
video each second. With four times the entries it is 1.46 cores and 1.2 GB:

| Part | Cores |
| --- | --- |
| Planner step | 0.49 |
| Polling 70 gateways, 83% of it decoding 300,000 entries | 0.29 |
| Polling 1,800 storage nodes, without net/http's own goroutines | 0.19 |
| Connections, scheduler, garbage collection | 0.42 |

A hand-written encoding of the entries could save about 0.2 cores. It was not built, since the limit of 2 is met and
the path is not critical.

## Repeating the peak on fewer cores

`peak-eighth.yaml` keeps the 1,800 processes and 100 gateways and divides the reads by 8, so that three runs cost less than one full peak.

**Bottleneck 4: the node list without a leader.** In two of three runs, a few starts took 7 to 16 s after the controller was killed, and the third run
failed that window (57 of 3,728 starts late). The first guess was the new leader's cold prices. But the delays began 1 to 2 s *before* the election, came in
bursts 9 s apart, affected about one gateway machine's share of the starts, and lasted exactly as long as the benchmark's own samples were missing. The benchmark
lists the nodes every 9 s. When no leader answered within 1 s, the gateway probed all 1,800 nodes itself over new TLS connections, which made it too slow to hear the
new leader in time, so that it probed again. An open console would have done the same. Above 256 nodes a gateway now describes storage nodes from its read
connections, and waits 5 s for the leader. With 270 local nodes and no controller, one list cost the gateway 0.36 CPU s and 269 connections before, and 0.01 s
and none after (one run each). The cause is inferred from the timeline and the code; the last section has the repetition.

**Bottleneck 5: all gateways restart under load.** Without load the paced dials had looked fine. With 41,000 viewers every read dials at once.

| Gateways | Dials per node, mean | Efficiency back above 0.5 after | Stalled viewers |
| --- | --- | --- | --- |
| 100 on 50 cores | 1.42 | 20 s | 14,429 |
| The same with at most 64 concurrent dials (`ece124b`, removed in `ed72720`) | 1.25 | 27 s | 22,660 |
| 25 on the same 50 cores | 1.02 | 7 s | 189 |

The guess was congestion collapse: handshakes that share the processor, time out together and are repeated. The limit removed some redials and gained nothing else. Its run
had a shorter warm-up, so the loss is not certain either. A read needs 8 of 12 connections, so little flows until two thirds of all handshakes are done, in whatever order. The
profile of a restarting gateway is 51% dialing, mostly TLS, and the tunnel takes as much again. What would help is fewer or cheaper handshakes: routing each video to a subset of the gateways,
or session resumption with a ticket key shared by all nodes. That diagnosis was incomplete: [connection-storm.md](connection-storm.md) has the other causes and the fixes.

## 1,800 servers on one machine

The aim was three runs of `peak-eighth.yaml` to check the fix of bottleneck 4. A quarter of it had passed on 6 cores with 8% idle, and the whole of it did not fit on 22. [figures-v0.4.0.md](figures-v0.4.0.md) has the figures.

- **Process IDs ran out.** The set-up gives each node 64 channels, each blocked write holds a thread, and Go never ends one. At 19 threads a node the machine reached its 32,768, and 277 nodes
  exited. The reopened cluster reported no degraded video. The set-up was finished by a build that injects 3 channels, at 19,100 threads. An upload of 150 tiny segments costs 0.2 CPU s, hence 25,000 videos instead of 100,000.
- **Halving the load hardly lowered the CPU use**: 10.7 cores for the storage nodes against 11.6, and 7.4 at a quarter. The profile is flat, and mostly system calls and wake-ups for single reads. The starts over 2 s came in bursts with short disk queues, also outside the fault windows.
- **Bottleneck 4 did not recur.** In the three later runs no start was slow in the 4 s without a leader. Starts were slow for 2 to 4 s *after* the election, 1.6 s at most with idle CPU. The likely cause is that the new leader opens 1,800 connections at a high priority on the shared cores.
  Only one run had idle CPU, and it had half the disk load, so three passing runs at load 0.76 are still missing.
- **A controller without CPU time makes no copies.** In the first run the leader got 0.7 core among 1,800 busy processes. For about a minute its status showed 0 to 800 of 9,500 segments/s, and it completed no extra copy, while the hottest queues grew
  to 760. Copies then began, and the status was correct 10 s after its priority was raised. The mechanism was not traced; steps of over 5 s, after which the demand tracker restarts, would explain it. The cold start's 120 s are therefore no figure for a controller with its own cores.
