# Restarting all gateways

With 1,800 servers and 100 gateways on half a core each, a restart of all gateways under load stalled 31% of the viewers, and segments flowed again after
29 s ([scale.md](scale.md)). A restarting gateway spent 51% of its CPU time dialing, so the plan was cheaper handshakes. That turned out to be the smallest of three causes.

## Method

One machine (AMD EPYC VM, where a handshake costs the same 1.2 ms as on the cluster). 300 storage processes on 4 cores, and 16 gateways that share one core: 4,800 handshakes.
5,000 videos with 1 KiB segments, load 0.5 (4,800 viewers), no cache. All gateways get `SIGKILL` and start again at once; the run ends 28 s later. *Recovery* is the
time until three consecutive seconds each deliver 90% of the earlier segment rate. The variants ran in turn. Other work on the host took up to 15% of the
processors' time in some runs, which are marked with * (6% or more); it slows everything by much more than that share.

## The floor

A gateway must start (0.06 CPU s) and make one key exchange for each node. With the post-quantum hybrid that is 0.8 ms, TCP included, so this rig cannot be connected
before 16 x 0.06 + 4,800 x 0.0008 = 4.8 s. Full handshakes make it 7 s. v0.3.0 took 19 to 23 s, so most of the time was not in the handshakes that it needed.

## What a cold gateway did

| In the first 28 s, summed over the gateways | v0.3.0 | Needed |
| --- | --- | --- |
| Dials | 6,200 to 7,100 | 4,800 |
| Replacement reads | 103,000 to 116,000, beside about 220,000 primary reads | 0 |
| Metadata CPU time in 20 s | 9 to 11 s | About 5 s |

A dial counts as an unanswered heartbeat, so after 100 ms every node that a read waited for was suspected. The read then requested every other copy, polled
the catalog each second for a newer placement, and woke every 100 ms. That work delayed the handshakes, some of which then passed the 3 s connect timeout and were repeated.
This also explains why a limit on concurrent dials had gained nothing: the reads still waited for dials.

## Each change

| Variant | Recovery, three runs | Stalled of 5,040 viewers | Replacement reads |
| --- | --- | --- | --- |
| v0.3.0 | 22, 23, 19 s | 252, 875, 318 | 110,000, 116,000, 103,000 |
| Session resumption only | 19, 12, 16 s | 734, 18, 164 | 135,000, 55,000, 94,000 |
| Connect before serving only | 15, 16*, 8 s | 26, 262*, 1 | 27,000, 35,000*, 1,300 |
| Both | 8, 24*, 8 s | 2, 562*, 0 | 900, 70,000*, 1,800 |
| Both, with X25519 (not kept) | 5, 16*, 6 s | 2, 771*, 2 | 6,600, 58,000*, 3,800 |

**Connect before serving.** Playback requests and `/readyz` wait until the first dials have ended, so no read sees a dial. Every node is then dialed exactly once.

**The reader's own delay.** The runs marked * showed the same amplification without any dial. A gateway with a backlog sends and receives its heartbeats late, and each node's
own round trip estimate adapts too slowly, because a gateway sends few heartbeats to each. The transport now measures how long a runnable goroutine waits, ten times a second, and
the pause timeout is at least 4 times that. In a process with idle processors that is negligible beside the 100 ms. At load 0.58 (5,860 viewers):

| Variant | Recovery | Stalled viewers | Replacement reads |
| --- | --- | --- | --- |
| Both changes above | 12, over 28*, 24* s | 4, 415*, 659* | 10,500, 62,800*, 63,800* |
| With the reader's own delay | 7, 12, 15* s | 3, 5, 43* | 107, 0, 94* |

The host's noise favoured the new variant, so the replacement reads are the reliable column. The cost is that a starved gateway detects a real pause up to 4 s later; it still hedges.

## The handshake

`go test -bench Handshake ./internal/credentials`: CPU time of each side with TCP over loopback, three runs on two cores.

| Handshake | Client | Server |
| --- | --- | --- |
| v0.3.0: full, and the key files parsed each time | 1.23-1.30 ms | 1.07-1.12 ms |
| The parsed key pair is cached | 1.13-1.20 ms | 0.96-1.02 ms |
| Resumed, X25519MLKEM768 (chosen) | 0.80-0.84 ms | 0.64-0.66 ms |
| Resumed, SecP256r1MLKEM768 | 0.74-0.84 ms | 0.58-0.66 ms |
| Resumed, X25519 | 0.50-0.57 ms | 0.46-0.52 ms |
| Resumed, P-256 | 0.44-0.56 ms | 0.41-0.51 ms |

One gateway without load connects to 300 nodes in 363 ms with full handshakes, 328 ms with resumed ones, and 271 ms when a new goroutine receives after the handshake, which frees
the key exchange's large stack for the next dial (medians of 7; the last two ranges overlap). With X25519 it is 184 ms.

**Resumption.** All nodes share a key, so they can derive one ticket key from it, and whoever could forge a ticket could already act as a node. In Go 1.26's `crypto/tls`, both sides
check the expiry and the root of the session's certificates on resumption, a ticket is issued only after the client is verified, and only the mode with a new key exchange exists.
The certificate is the derivation's salt. Otherwise a server whose certificate has expired would keep resuming the sessions of others.

A ticket is useless if all dials start before the first has ended. A process therefore gets its first ticket from a handshake with itself. Taking it from the connection to etcd would fail with an external etcd.
The first version used `net.Pipe`, which deadlocks when the server sends a ticket while the client writes.

**X25519 alone** saves another 0.3 ms on each side: 0.5 CPU s for a gateway with 1,800 nodes, once for each start, or 0.3 s on the recommended minimum of 2 cores. The price would be permanent: a quantum computer
could decrypt recorded fragments, and the ticket's secret would not help, since its key follows from the certificate's elliptic-curve key. The hybrid stays, except with `--plaintext-reads`, where the keys encrypt no fragment.

## At 1,800 servers

[figures-v0.4.0.md](figures-v0.4.0.md) has the comparison with 24 gateways on a quarter of a core each. Their replacement reads were 306,901; 612,907; 467,518 with v0.3.0, and 8,312; 17,611; 10,832 with all changes.
Stalls fell a lot, but the full rate returned only after 16 to 18 s against a floor of 6 s. The gateways begin to serve at different times, and the whole machine then had 2% idle CPU; the gap was not profiled.
The run with 100 gateways on many machines was not repeated.

## Not built

| Idea | Why not |
| --- | --- |
| Not verifying the same chain again | A resumed handshake verifies no signature |
| Preferring connected nodes, and serving earlier | 93% of the videos have 8 connected nodes only when 80% of the nodes are connected, and the other handshakes are still due. It would gain under a fifth of the connect time (calculated) |
| Batching the lookups of a cold gateway | Lookups and manifests are about 9% of the CPU time in the first 12 s; dials are still a third |
| FIFO admission of the backlog | A fixed limit lets unreadable videos block the others, and without the amplification the backlog drains |
| Routing each video to a subset of the gateways | The only way below one handshake for each pair, and a change of the architecture |

Viewers that retry on the next gateway gather on those that listen first: the busiest served up to twice the median's segments.

## Starting 400 nodes on 2 cores

`vodstore up` started all processes at once. The storage nodes retried their registration and left each metadata member 1/400 of the processors, so that no leader was ever elected: three of three
starts failed after 5 minutes with no node ready. It now starts the metadata members first, and then 32 processes at a time: 26, 27 and 30 s, and once 47 s. Each Go process also starts a thread for every core, so above 256 processes
storage nodes get `GOMAXPROCS=2`; 1,800 would otherwise approach the kernel's default limit of 32,768 process IDs.

## The rules in v0.5.0

A gateway that starts dials all storage nodes, 32 at a time. `/readyz` is 503 until those dials have ended, for 30 s at most.

A TLS session with one node can be resumed with any other, because the ticket key is derived (HKDF-SHA256) from the node key and
certificate. A resumed handshake omits the signatures. It still checks that the certificates in the session have not expired, and a renewal
invalidates all tickets. Every handshake has an ephemeral key exchange, so a leaked node key does not decrypt recorded traffic.
The exchange is the post-quantum hybrid X25519MLKEM768, or X25519 on the read connections of `--plaintext-reads`.
