# Reading from read replicas

## Problem

A window on fragments costs eight positionings. A ladder's viewer starts a new window at every start, seek and rendition
switch, and for audio. On `hard-disk-library.yaml` a played segment took 48 to 52 ms of disk time, of which 13 are the
transfer of played bytes.

## Better windows do not help

Before building anything, the benchmark's sessions were replayed through the window rule alone: 20,000 sessions, 13 ms for a
positioning, no queues, caches or opens. The figures are disk milliseconds for each played segment.

| Window rule | 8 disks | 1 disk |
| --- | --- | --- |
| As released, with a leave probability of 0.03; 0.045 | 40.2; 39.5 | 23.6; 23.6 |
| No limit on the transfer time | 39.5 | 23.3 |
| Separate leave probabilities for video (0.06) and audio (0.02) | 39.5 | 23.3 |
| Also a first window of 2 segments | 38.9 | 23.2 |

Wrong guess: that learning the leave probability by kind of rendition and by the age of the session would gain 5 to 10%. The
optimum is flat, so it was not built. Only the number of disks matters.

## The file

| Option | Result |
| --- | --- |
| One file for each range | A five-rung ladder's prefixes and audio are six files, so a node would have half as many files again. Not built. |
| Files that many videos share | Needs an index, compaction and their crash tests. The emulator derives a position from the file, so it would also show seeks as free. Not built. |
| **One file for a set of ranges of one version** | Chosen. |

A replica is "fragment 12", and its block is the 8 data fragments under one header. Its offsets then follow from the
fragments' offsets by arithmetic, so a gateway needs no second table. The fragment store, the scrub, the audit, the windows and
both caches needed no new case. A block's checksum binds its position in the file and not its object index, because the header
has no room for the set. The gateway's check against the manifest binds the object.

## One read, two kinds of source

A separate read path would have repeated hedging, pause detection and replacement. Instead, a replica's request *stands for all
12 fragments* in the read's progress. A suspected or corrupt replica then leaves 8 fragments missing, which the existing code
requests. A replica is also a last resort when fewer than 8 fragments are reachable.

## The choice for each window

The gateway minimizes disk time weighted by `2 s + the disk's backlog`, which is back-pressure routing. It first asks only the
replicas, and asks the 12 homes only if idle disks could be better. A stream's first window also asks one data fragment,
so that a range which is cached as fragments is not cached again as a replica.

Single trials of seed 1 without admission, each pair on the same replicas. Those took 6.4 to 6.9% of the library's bytes, which a
later audit corrected, so compare only within a group. Repeating a trial changed its disk time by under 0.1 ms.

| Trial | Change | Disk ms | p99 start | p99 segment |
| --- | --- | --- | --- | --- |
| Flash, 167 viewers, 99% busy | Weight of an idle disk 0.7 s | 23.7 | 0.50 s | 4.4 s |
| | **2 s** | 23.7 | 0.45 s | 3.4 s |
| | 8 s, which is nearly "always the replica" | 23.7 | 0.47 s | 3.3 s |
| 120 viewers, 95% busy | None | 31.7 | 0.46-0.51 s | 1.6 s |
| | **Urgent reads are hedged after 330 ms and accept a wait of 500, instead of about 130 and 250** | 30.8 | 0.56 s | 1.1 s |
| 120 viewers, another cluster | None | 31.8 | 0.45 s | 1.8 s |
| | **Transfers of up to 6 positionings, and a shorter first window** | 31.5 | 0.43 s | 1.2 s |
| | The same with 1.3 times the measured leave probability | 32.0 | 0.40 s | 1.6 s |

**On equal, healthy disks the model's choice gains nothing over always reading the replica**, as simulated. It stays for a slow
disk and for a replica that is suddenly popular, where always reading it has no bound on the queue.

Hedges mattered more. One hedge of a replica is 8 operations, and a disk is in a hiccup for a tenth of the time. Avoiding a disk
that has stalled for 250 ms was the worst of both: a hiccup of 400 ms is then nearly over. The delay now rises only between 70%
and 90% utilization, so spare disk time still buys short starts.

## Flash

A node's own cache needs several reads of a range before it writes it, and a marginal range is read about once an hour. The
controller has a week of counts, so it assigns whole replicas and the node pins them. Pinned granules are outside the eviction
sample: with 95% pinned, a sample of 32 would otherwise find no other victim in a fifth of the draws.

## Where the time goes with flash

A trace of every disk operation in `library-flash.yaml`, at 199 viewers for each disk, with files kept open. The figures are shares of the disk time.

| Operations | Share | Of which transfer |
| --- | --- | --- |
| Video from fragments | 74% | 48% |
| Video from replicas | 19% | 16% |
| Audio | 2.6% | 1.1% |
| Manifests and their headers | 2.2% | 0 |
| Hedges | 1.1% | 0 |
| Scrub and new replicas | 1.1% | 0.8% |

Two thirds are transfer, and the windows have their cheapest lengths, so only more flash or more replicas would gain much. By the model, the assigned flash
saved within 1% of what one fleet-wide ranking of the same files would. The trace also showed that a start's audio had the short first window of a rung that the
player is about to leave. A whole one saves an operation for each start, or about 0.5% (calculated).

## Not built

- **Replicas on flash only**, which would free a fifth of the disk budget (about 3% of capacity, calculated). A lost flash device
  would then lose replicas, and not only speed.
- **The manifest in the first replica** saves a cold start's header read, about 1.5% (calculated). It adds a second place for manifests.

## The rules after v0.7.0

Before each window, the gateway asks each replica's server whether the segment is in memory or on flash, and how long its disk's queue is.

| Situation | The window is read from |
| --- | --- |
| The usual case | The replica that is cached or has the shortest queue: one request, and at most one disk operation |
| The fragments are cached and the replica is not | The fragments |
| The replica's disk has a much longer queue than the 8 best homes: about 2 s longer for video, and more for audio | The fragments |
| The replica's disk would miss the deadline, or its server is paused or down | The fragments |
| The replica's answer is late | Another replica, or else the fragments, if that arrives first |

Every segment is verified against the manifest. A corrupt or missing replica costs one read of the fragments, which takes about 1.8 times the disk time.
