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
