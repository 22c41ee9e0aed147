# A gateway without CPU time

**Problem.** With 5,000 viewers on 8 cores, HTTP/2 delivered 2,040 to 2,898 of 3,125 MB/s, and took 7 GB ([gateway-budget](gateway-budget.md)).

**The wrong guess** was the cost of a frame. Sending alone costs 1.7 to 1.9 CPU s/GB with HTTP/2 and 1.2 with HTTPS. The difference is a goroutine for each frame and the client's window updates, both inside `net/http`.
Chunks of 64 KiB, a cork of 256 KiB and writing without a copy each gave 1.8 to 1.9, in two runs. None was kept.

**The cause** showed at a quarter of the size, with `--gateway-cores 2 --viewers 1250` on an 8-core VM. HTTP/2 needed only a little more than the 2 cores, but delivered under half of the 781 MB/s.
Responses waited over 500 ms for a processor, so the gateway took their viewers for slow ones, and spent 39% of its time writing them to the spool. Meanwhile it kept reading into new memory.

The gateway now measures how long `runtime.Gosched` takes. Unlike CPU utilization, that also covers a cgroup's limit and other processes.

| At a quarter of the size | HTTP/2, MB/s | Memory, GB | HTTPS, MB/s; median latency |
| --- | --- | --- | --- |
| Before | 343, 344 | 2.5-2.6 | 782; 0.4 s |
| No spilling below the memory limit while saturated | 641, 723 | 2.7-2.8 | 772; 0.5 s |
| Also throttling reads after 2 late samples | 679, 698 | 0.5-0.6 | **663**; 2.1 s, with a third of the CPU idle |
| Throttling after 6 instead | 725, 791 | 0.7-1.1 | 806; 1.1 s |

Throttling thus costs some latency just below saturation. It also tells the gateway that it is congested, so that it declines [forwarded requests](stream-owners.md).

| At full size | HTTP/2, MB/s | Memory, GB |
| --- | --- | --- |
| a4af35a, one run | 2,198 | 9.4 |
| 6 consecutive late samples | 2,846, 1,555, 2,407 | 3.0, 10.4, 7.9 |
| A lead of 6 late samples over timely ones (chosen) | 2,890, 3,139, 2,538 | 3.0, 4.5, 3.5 |

In the run with 1,555 MB/s the gateway used only 3.2 cores, and the machine's virtual CPUs waited for their host; the cause was not isolated.

**CPU for each byte** in six alternating runs of `test/peers vodstore` was 2.10 to 2.70 s/GB for a4af35a (median 2.33), and 2.19 to 2.63 afterwards (2.42). A cache hit of 16 KiB rose from
0.069-0.094 ms to 0.079-0.127, with all other changes of v0.6.0 included.

## Comparing builds on a shared machine

The medians of that cache hit differed by 35%, and nothing in the code explained it. `perf` gave both builds the same profile: sending 40%, routing 12 and 13%, loading 13 and 11%.
Alternating runs of one build spread from 64 to 107 µs, so they could not resolve such a difference. Both variants therefore ran **at the same time** on the same 2 cores, at the same fixed request rate,
while the machine's load average was 100 to 200. That inflates the absolute costs, but two identical variants agreed within 1% in the median of 10 pairs. Closed loops are unfair here:
they favoured the new build by 17 to 26%.

| 86f61eb against a4af35a | Pairs | Ratio of CPU time: median (range) |
| --- | --- | --- |
| 16 KiB cache hits, the gateway | 10 | 1.07 (1.01-1.11) |
| 16 KiB uncached, all processes | 8 | 0.88 (0.78-1.04) |
| 2.5 MB uncached, all processes | 8 | 1.02 (0.97-1.13) |

So most of the 35% did not reproduce, though 2 cores cannot show contention on 12. Routing had taken 2.4% of a hit and one global mutex, and 86f61eb skips nearly all of it for a gateway's own streams. The remaining 7% has no single cause in the profile.

| Change | Forwarded, both gateways | HTTPS | HTTP/2 |
| --- | --- | --- | --- |
| Writes of 128 KiB instead of 32 (**kept** between gateways) | 0.96 in 10 pairs, 0.91 in 4 | 1.00 | |
| Writes of 256 KiB | 1.01 | 0.98 | |
| Writes of 128 KiB, and a read buffer of that size below TLS | 0.99 in 10 pairs | | |
| Writes and reads of 256 KiB | 0.92 | | |
| No copy before a write, which rules out spilling | | | 0.95 |
| Chunks of 64 KiB instead of 256 | | | 0.97 |
| A cork of 256 KiB and 5 ms | | | 0.99 |

Cells are medians of 4 pairs unless stated, which resolve about 5%. Of a forwarded cache hit, AES-GCM is 25%, system calls 44% and copies in user space 9%. `crypto/tls` accepts no other implementation of the cipher.
A large gain thus needs a record layer or an HTTP/2 server of our own, or kernel TLS, which this kernel lacks. None was built.
