# A gateway's memory with 10,000 viewers

**Problem.** The peak was 876-1,049 MB against a target of 768: the cache's 268 MB plus 500.

**Method.** `test/peers viewers` with 512 KiB send buffers on 4 server cores, which serve about half of the demand, so nearly all
10,000 connections have a request waiting. That is the worst case. The machine was shared.

## Where it went

| Use | MB |
| --- | --- |
| Cache | 267 |
| Objects outside the cache | 230 and more; the limits summed to 350, plus parity fragments |
| `net/http`: 10 KiB of buffers for each connection, the request and its contexts | 130-190 |
| Stacks: 16 KiB for a handler, and 4 KiB for the goroutine that detects a disconnect | 150-200 |
| Executable, runtime and garbage | 100-150 |

The limits on objects also had holes:

- A read released its limit when it ended, so objects that waited for a processor or for the spool disk counted against nothing.
- A cache hit kept its object alive after eviction.
- An HTTP/2 response that started below the limit kept its object for as long as the viewer liked. A response of several slices kept a private copy and a 256 KiB chunk.
- The free list discarded buffers beyond 48 MiB. The use oscillates by more than that, so it made garbage and then allocated again.

## Steps

Each row includes those above it. Peak MB:

| Change | 1,000 slow viewers | 3,000 never read | HTTPS | HTTP/2 |
| --- | --- | --- | --- | --- |
| Before | 933, 1,016, 1,024 | | 1,116 | 1,164 |
| A read's limit lasts until its response is sent or waits; limits halve at 10,000 connections; HTTP/2 spills too | 784, 840, 873 | 884 | 963 | 970 |
| Smaller frames; no discarding; less slack in the soft memory limit | 787, 817 | 831 | 905 | |
| Limits of 64, 16 and 24 MiB at 10,000 connections; eviction waits for its lock | 734, 748, 771, 782 | 782 | | |
| Evicted objects in use count against the read limit | 762, 780 | 764 | | |
| The cache yields 5 KiB to each connection, or 16 KiB with HTTPS | | 737 | 777 | 887 |

- **Stacks.** A request needs over 8 KiB for a moment, and the collector halves a stack only if under a quarter of it is in use. A waiting
  handler had 4,088-4,312 bytes of frames, just too much. With its state on the heap it has 2,840-3,064, and stacks fell from 140-175 to 116-119 MB.
- **Evicted objects** were a wrong guess at the remaining peak: counting them changed nothing measurable. It stays, because it closes a hole in the bound.
- **The cache yields** because the alternative was to lower the read limit again. At 10,000 connections that limit is already 25 reads of
  2.5 MB, half of what it was, which sustains 2,500 segments a second only while a read takes under 10 ms. A cache of 217 instead of 268 MB
  matters less. With `--cache-bytes 0` there is nothing to yield, and the fifth row shows the margin: none.
- Throughput in these runs was 2.3-5.2 GB/s before and 2.3-3.8 GB/s after, and followed the machine's other load. In the two alternating pairs it was 2.5 and 2.3 before, 2.4 and 3.4 after.

## On an idle machine

12 server cores, peak MB. v0.2.0 had one run and the new code four (d773242, 72dfd26):

| | 1,000 slow | 512 KiB send buffers | None reads | HTTPS | HTTP/2 |
| --- | --- | --- | --- | --- | --- |
| v0.2.0 | 905 | 905 | 941 | 1,015 | 1,416 |
| After | 669-695 | 676-700 | 728, 742, 753, 778 | 770-806 | 1,018-1,060 |

Both served all 5.6 GB/s with HTTP/1.1. Three things went wrong:

- **HTTP/2 fell from 2.5 to 1.6-1.8 GB/s.** The first guess was the 16 KiB chunk, but 32 KiB changed nothing. The cause was the tighter soft limit: far above
  the target, the collector ran all the more often and saved nothing that mattered. The limit now widens again 64 MiB above the target. On 8 shared cores, two
  runs each: v0.2.0 0.85-1.04 GB/s and 1,322-1,375 MB; the tight limit 0.91-0.95 and 1,047-1,055; the wider one 1.17-1.20 and 1,083-1,137. The idle machine was not measured again.
  With 32 fast HTTP/2 clients, chunks of 512 KiB cost 2.23-2.55 s/GB against 2.14-2.32 for v0.2.0, which did not copy.
- **Yielding three quarters of the cache** (72dfd26) did not lower the HTTPS peak: 798 and 804 against 770 and 806. It was removed. The peak may
  come while the connections are still arriving; that was not investigated.
- **A spill timer** could fire as an HTTP/2 slice ended and release the next slice's buffer. Reading the code found it, and 4d1e360 fixes it.

**Not built:** taking idle and waiting connections out of `net/http`. It would cut 30 kB to about 4 for each, but a bound needs a limit on the connections
inside, where a few thousand slow clients would block all others and urgent requests would lose their priority. It does not apply to HTTP/2,
whose connections keep three or four goroutines and a 16 KiB frame buffer.

# An idle storage node

It had 40.1 MB after a load. The benchmark had linked the C library, which a release does not: 1.3 MB. Heap profiling is now off on storage
nodes, whose table of 1.4 MB is touched as samples accumulate, and garbage is returned at 1 MiB instead of 2. In five runs before that last change, the largest of 16
nodes had 36.7, 37.1, 37.9, 39.1 and **43.8** MB, of which 10.0-12.7 were anonymous. The rest is the executable: usually 26.5 MB, but 31 MB for one
copy of it, presumably because the kernel maps whole folios of the page cache. On the idle machine, with both built statically, v0.2.0 had 37.4 MB (one run) and the new code 37.9-38.6, so the runtime changes show no gain: the
static build is what meets the target. Only a separate executable without the metadata server would give a real margin, and the
product is one binary.
