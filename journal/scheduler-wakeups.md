# The CPU of a small read at a low rate

**Problem.** In a batch, a 2 KiB read costs 15 µs at both ends together. At 40 reads a second it cost a storage process
800 µs. That limited the size of every benchmark, and a real node with hard disks also reads at such rates.

`perf` and `strace` showed about 12 context switches for each read, at tens of microseconds each in a virtual machine:

- Every system call of an idle process wakes the runtime's monitor thread, which then sleeps 20 µs at a time.
- Every goroutine that becomes runnable wakes a thread for an idle processor: the disk channel, the timer, the sender.
- A runtime timer waits in whole milliseconds, so it wakes twice, and wakes the monitor thread as well.
- All files were closed every 10 s, so about half the reads opened one.

**Measurement.** `vodstore bench` with 16 servers of 10-20 ms at load 0.8 (690 reads a second in all), 160 videos, 20 s. The
seven builds ran at the same time, three times, on a shared 32-vCPU machine at a load average of 40-105. Figures are cores.

| Build | 16 storage nodes | Gateway | Largest storage RSS, MiB |
| --- | --- | --- | --- |
| Before (19430e4) | 0.54-0.57 | 0.26-0.27 | 82-88 |
| All changes | 0.20-0.21 | 0.15 | 32-33 |
| Without raw system calls (`nonblock`) | 0.33-0.35 | 0.22-0.23 | 33-34 |
| Without `autotune` | 0.24-0.25 | 0.20-0.21 | 92-103 |
| Without the timerfd | 0.24-0.25 | 0.16 | 31-32 |
| Closing all files every 10 s | 0.23-0.25 | 0.15-0.16 | 33-37 |
| Sending from a new goroutine | 0.21 | 0.16 | 32-33 |

A read still costs about 300 µs here, the node's polls and timers included. The profile is flat: two wake-ups and cold caches.
The RSS column includes the unmapping described below, except in the first and fourth rows.

**Wrong guesses.** Sending inline was expected to gain most. With one processor a goroutine switch is nearly free, so it gains
nothing measurable; it stays because it saves a goroutine for each connection. `GOMAXPROCS=1` alone had gained nothing either,
because the monitor thread dominated. Tripling the processors at each tick delayed uploads, so the count now jumps to its maximum.

**A raw call must never block**, because the runtime cannot take its processor back. `RWF_NOWAIT` does not promise that: a miss can
submit read-ahead, and wait for a full device queue. So `cachestat` must report every page first, and files are opened with
`POSIX_FADV_RANDOM`. Without `cachestat` the read is an ordinary call. What the loss of read-ahead costs on a hard disk is not measured.
Raw calls are also invisible to the race detector, which reported false races until race builds added empty ordinary calls.

## Memory

- `sync.Pool` kept a 4.5 MB buffer for each of 32 processors. With one bounded free list, and a download that returns its buffers,
  a 5 GB film went from 306 to 124 MB for the upload and from 413 to 166 MB for the download (one run each).
- `GOGC=100` doubles a cache that has no pointers to scan. The percentage now follows the scanned bytes. With 10,000 viewers the
  peak was 1,072 MB before (one run) and 876 and 1,049 MB after, so the gain is uncertain and the target of 768 is missed. 10,000 busy `net/http` connections take 350 MB. Smaller
  bounds on the objects being read would meet it, but they limit throughput on slow disks.
- 51 slow viewers filled the memory for responses, and then every fast viewer's response went through a file. Now slow responses
  spill first, and only their unsent part. With 512 KiB send buffers the peak no longer rises, where it went from 1,072 to 1,322 MB.
  The first test missed this, because on loopback the kernel accepts a whole segment.
- An idle storage process stayed at 47-63 MB after a load. Releasing free memory once was not enough, because pooled buffers
  expired after the release; it now releases twice.
- **Removed:** `MADV_DONTNEED` on the executable after start-up (5e11a6d, removed in 7cff00a). It took an idle storage process
  from 37 to 23 MB of RSS, but those pages are shared and clean, so it freed nothing.
