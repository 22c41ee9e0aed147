# Disk queue: exact injected rates, class shares and the read fast path

All figures are from a shared 32-vCPU VM at load averages of 100 to 280.

## Keeping the injected mean exact

Efficiency is measured against channels / mean. Go's timers wake up to a millisecond late on an idle process, and later on a loaded machine, so sleeping for each drawn time would remove up to a fifth of a 5 ms server's capacity and make the scheduler look worse than it is.

Each channel therefore keeps its own timeline. An operation that was already waiting starts at its predecessor's scheduled end, and holds the channel for the larger of the drawn time and the real I/O. Catching up is limited to 50 ms, because otherwise a process resumed after SIGSTOP would serve its whole backlog for free. Spinning was not tried: 96 nodes share one machine.

`BenchmarkInjectedRate`, achieved rate over channels / mean, three runs each:

| Channels, mean | Runs |
| --- | --- |
| 1, 0.2 ms | 0.9996, 0.9996, 0.9997 |
| 1, 1.5 ms | 0.9998, 0.9997, 0.9998 |
| 1, 5 ms | 0.9998, 0.9993, 0.9998 |
| 16, 2 ms + Exp(3 ms) | 0.9966, 0.9975, 1.006 |

The estimator gets the occupancy on that timeline, not the wall time to the wake-up, which would include overshoot that costs no capacity. With 4 ms + Exp(5 ms) injected in a real cluster, four nodes reported shifts of 3.99-4.02 ms and exponential means of 4.83-5.05 ms after about 1,100 reads each.

Samples survive a change of the channel count alone, since the occupancy does not depend on it. The benchmark loads its catalog with many channels and then lowers them.

## Shares

Strict priority starves repair under load, and equal sharing takes capacity that admitted viewers need. Each waiting class earns credit at each dispatch: uploads 10% and other background work 3%. With at least 4 channels a quarter is kept for foreground work, because a running operation cannot be preempted. These values are judgement; no alternatives were measured. Shares first counted operations; they now count fitted disk time ([physical-disks.md](physical-disks.md)).

## One queue for each disk

With one queue for the node, a hung disk would collect every channel within seconds. Each disk has its own channels, and one whose channels have all been stalled for 10 s refuses work and is left out of the node's feedback.

## Reads without a handoff

Reading on the connection's goroutine is cheapest, but a hung disk would then block heartbeats. Reading on a worker costs a thread wake-up. `preadv2` with `RWF_NOWAIT` gives both: a page cache hit completes inline and a miss goes to the queue. `BenchmarkSmallRead` (2 KiB, TLS, 32 in flight, client and node together) took 17.8 and 11.5 µs of CPU a read with no allocation. The queued path was not measured in the same benchmark. tmpfs returns `EOPNOTSUPP`, so a cluster in `/dev/shm` always takes the queued path.

## A miss: CPU for each injected read

At about 70 reads a second, a node used 192 ms of CPU and 4,100 context switches in 4 s: roughly 0.7 ms and 15 switches a read. `strace` shows the Go scheduler, not the queue: the monitor thread wakes after each socket call and timer, and each handoff (receiver to channel, channel to sender) wakes an idle thread. It is not fixed here.

## The rules in v0.5.0

Each disk has its own queue. A class with work gets at least its share of the disk's time.

| Class | Operations | Order | Share of a saturated disk | Share of spare time |
| --- | --- | --- | --- | --- |
| Foreground | Playback reads | Deadline and position | 45% | |
| Expedited | The optimizer's moves and extra copies | Oldest copy first | 40% | 37% |
| Upload | Writes of uploads | Oldest upload first for 32 blocks, then arrival | 10% | 25% |
| Background | Repair, drain, verification, scrub | Endangered videos, then oldest copy first | 3% | 25% |
| Download | Reads for `/v1/` | Arrival | 2% | 12% |

Playback reads that are due within 2 s run first. The others run in the order of their positions on the disk, and those that have
waited for 5 s narrow that sweep to the oldest. Each class holds at most 8,192 waiting operations. Page cache hits bypass the queue.

Copies are preallocated, so that they are contiguous. On slow disks, reads of 512 KiB or more use `O_DIRECT`. Leave transparent huge
pages at `madvise` or `always`; otherwise the kernel splits each window into several requests.

### Scrub

The scrub verifies every checksum on each disk, continuously and in random order. It uses 1% of the disk's time, or more if a pass
would otherwise take over 30 days. A 10 TB disk is read at 6.9 MB/s, and at 1.5 MB/s while playback uses over 80% of it. An idle
disk whose rate is unknown gives the scrub 25%. A pass takes at least 30 s.
