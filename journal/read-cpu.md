# The CPU of a read at saturation

**Problem.** With `--plaintext-reads` a 2.5 MB segment cost 0.35-0.39 of the best peer's CPU against a target of 1/3, and a
16 KiB segment with TLS 0.49-0.55 against 1/2.

**Method.** The closed loop of `test/peers`, with the builds in turn on one data set. Unless stated, 8 server cores and 4 client
cores of a shared 32-vCPU AMD EPYC virtual machine. Other load moved a build's figures by up to 20% between rounds.

## Large segments

`perf` put 73% of the samples in system calls. Copies were 24% and the zeroing of socket pages 4.5%. Another 8% or more was
unexpected: timers below `tcp_write_xmit`. The host's congestion control is BBR, which without the `fq` queueing discipline arms a
high-resolution timer to pace its packets, and in a virtual machine that is expensive.

Commit 83dd40d selects each alternative by an environment variable. CPU s/GB, three rounds:

| Build | All processes | Storage nodes |
| --- | --- | --- |
| v0.2.0 | 1.40-1.42 | 0.55-0.57 |
| **All three changes** | 0.95-1.03 | 0.23-0.26 |
| Without `sendfile` | 1.16-1.22 | 0.41-0.42 |
| Without Reno in place of BBR | 1.31-1.36 | 0.49-0.51 |
| Without the short read of a header | 0.99-1.08 | 0.25-0.27 |
| With `MADV_HUGEPAGE` on large buffers (removed) | 0.98-1.05 | 0.25 |
| With `SO_RCVLOWAT` for the rest of a frame (removed) | 1.00-1.11 | 0.25-0.28 |

- **`sendfile` alone gained nothing** on 4 cores (1.18-1.39 against 1.17-1.24): pacing grew to 26% of the profile and took
  what the copies had freed. That may also be why an earlier loopback test found no saving.
- **Replacing BBR on an established connection did not stop the timers.** The socket keeps its pacing, so the option is set before
  `listen` and `connect`.
- **Reno, not CUBIC,** because the kernel lets every user select it. Only BBR is replaced, and only between nodes: viewers keep
  the host's choice, which still costs about 5% of the profile. A host without BBR gains nothing here, and never had the cost.
  The peers are measured with the host's BBR. Reno is expected to be slower on a link that loses packets; that was not measured,
  because the kernel had no `netem`. A route's `congctl` overrides the option (checked).
- **The objections to `sendfile`** in [fragment-transport.md](fragment-transport.md) were a wait for the disk inside a frame and
  a truncated file. A block is now sent from its file only if `cachestat` reports every page and its last byte is readable with
  `RWF_NOWAIT`. `cachestat` is repeated before each call, and a block that was evicted meanwhile is sent by a blocking call on its own
  goroutine, which delays that connection by one disk read. A truncation in that interval closes the connection.
- **The header read** took 64 KiB, so a fifth of each fragment was copied twice. The gain is within the noise; `memmove` had been 1.7% of the profile.
- **Not built:** `vmsplice` to the viewer, because nothing tells when a loopback receiver has finished with the pages, and a reused
  buffer would send wrong bytes. Preferring data fragments was already the rule on idle servers.

## Small segments

The profile is flat: sending 16%, the Go scheduler 9%, `preadv2` 8%, receiving 5%, `cachestat` 5%, TLS about 10%, and nothing else above 2%.
With one processor the gateway needs 115-122 µs for a request, and with eight 157-177 µs, so a quarter of its time is the cost of moving
between cores. Median and range of seven rounds, µs for each request; commit 65e913c has the first five rows:

| Build | All processes | Gateway; storage nodes |
| --- | --- | --- |
| Storage nodes with one processor | 286 (258-318) | 175; 101 |
| ... and the gateway with five | 268 (253-290) | 153; 106 |
| ... and 600 µs between rounds of requests (**kept**) | 269 (254-282) | 169; 91 |
| ... and 1,500 µs between rounds | 270 (257-329), 8% fewer requests | 173; 87 |
| Without `autotune` | 287 (221-319) | 172; 106 |
| A later series: v0.2.0 | 268 (236-281) | 164; 95 |
| With paced rounds, processors 50% busy | 272 (252-291) | 167; 96 |
| With paced rounds, processors 80% busy (**kept**) | 249 (199-269) | 147; 91 |

The pause between rounds applies only after a round with two requests for each node, so an idle gateway adds no delay. A gateway of a
large fleet rarely has such a round, and gains nothing. Its gain did not show in the later series.

Busier processors cost throughput when the gateway competes with storage nodes for the same cores: 2.5 MB segments with TLS went from 1,361 to
1,222 a second in the median rounds, at 2.17 and 2.10 s/GB.

Not built: profile-guided optimization, which would enlarge the executable that is most of a storage node's resident set, and dropping
`cachestat` for small reads, without which a raw call could wait for the disk.

## All changes, on an idle machine

12 server cores, three alternating runs of v0.2.0 and d773242:

| | v0.2.0 | After |
| --- | --- | --- |
| 2.5 MB, plaintext, s/GB | 1.81-1.98 | 1.23-1.38 |
| 2.5 MB, TLS, s/GB; GB/s | 2.36-2.50; 4.6-4.9 | 2.10-2.24; 5.1-5.4 |
| 16 KiB, TLS, µs; requests a second | 248-274; 35,200-39,000 | 200-208; 39,900-41,600 |
| Cache hits of 2.5 MB, s/GB | 0.62-0.63 | 0.60-0.66 |
| Cache hits of 16 KiB, µs | 68-80 | 73-82 |
| 4 killed, TLS, s/GB | 2.32-2.53 | 2.21-2.53 |

## Does `autotune` cost CPU at saturation?

No. On 4 saturated cores with TLS, five rounds of 4 s gave 1.91 s/GB (1.76-2.15) with it and 1.94 (1.69-2.14) without. The earlier 8 and 23% were noise.
