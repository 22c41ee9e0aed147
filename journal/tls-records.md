# What the TLS library costs

**Problem.** A gateway of 8 cores should serve 12,000 viewers over HTTPS, which is 7.5 GB/s or 1.07 CPU s/GB. It needs 1.8 to 2.0.

## Roofline

`perf` on a gateway that sends 2.5 MB segments from replicas over HTTPS, on a busy AMD EPYC of family 26, at 1.3 s/GB:

| Work for each byte | Share |
| --- | --- |
| One decryption and one encryption | 34% |
| Copies in user space, nearly all for `crypto/tls` | 13% |
| The checksum | 4% |
| The kernel: two copies, TCP, wake-ups | Most of the rest |

`crypto/aes` uses 128-bit instructions and seals 3.3 to 4.3 GB/s there. Go 1.27.5 and 1.28rc1 have no VAES code either, and gave 3.6 to 4.3 GB/s. On processors that need 0.38 s/GB for each pass,
encryption alone takes 0.76 of the 1.07 s/GB, and the kernel about 0.8. **The target is below the roofline of `crypto/tls`.** This kernel has no TLS.

## A record layer of our own

e259231f and d94d55db continued a connection after the handshake of `crypto/tls`, with the same bytes on the wire, and 56c64131 removes that.

- AES-128-GCM in AVX-512 assembly sealed 11 to 15 GB/s.
- Records were encrypted from the caller's memory and decrypted into it.
- `net/http` was told that the client accepts HTTP/2 frames of 63 KiB, which were divided during the encryption.

| On family 26 | `crypto/tls` | Own records |
| --- | --- | --- |
| 2.5 MB from fragments, plain HTTP to the viewer, s/GB of all processes; 6c644661 against 9b3a7b6a, alternately | 1.81, 2.04, 1.89 | 1.51, 1.39, 1.38 |
| The same over MinIO's 5.5 to 6.4 in that round | 0.30, 0.37, 0.30 | 0.25, 0.25, 0.22 |
| Four uploads, MB/s; MinIO had 899, 785 and 800 | 954, 613, 944 | 872, 1,169, 904 |
| The gateway's ms for 2.5 MB over HTTPS, one simultaneous pair | 3.5 | 2.5 |
| The same over HTTP/2 | 5.1 | 3.5 |
| The gateway's ms for 64 kB | 0.27 | 0.24 |

By themselves, the large frames took HTTP/2 from 3.9-4.2 ms to 3.2-3.5, beside 2.4-2.5 for HTTPS. Frames of 128 KiB gained no more.

**It was removed.** Unreviewed cryptography and a protocol layer of our own on the public port are not worth a quarter of the CPU time, when links set the number of gateways. A VAES `crypto/aes` or kernel TLS should give a similar gain.

**The wrong guess** was that all the EPYC machines are alike. A second, idle one showed no gain, presumably because it lacks AVX-512 and so used `crypto/tls`; its flags were not recorded. Three runs each:

| `test/peers replicas`, CPU ms | 6c644661 | 9b3a7b6a |
| --- | --- | --- |
| 2.5 MB from a replica: HTTPS; HTTP/2 | 9.3-9.6; 10.9-11.9 | 8.6-9.4; 11.4-11.9 |
| 64 kB from a replica: HTTPS; HTTP/2 | 0.63-0.69; 0.71-0.76 | 0.60-0.70; 0.76-0.84 |

## Saturation

On that second machine, `test/peers gateway --viewers 12000` offered 7.5 GB/s to 8 cores without admission. The gateway delivered 4.6 to 5.3 GB/s over HTTPS, and 3.1 to 3.2 over HTTP/2, without an error.
Its queues let about 60% of the requests share a read, so these are upper bounds for distinct segments.

With `--audiences overload`, 6,000 HTTP/2 viewers started under admission on 2 cores. It refused 4,890, and served the others with a p99 of 1.2 s and no error, in one run.

## What stays missed

| Target | Measured | Cause |
| --- | --- | --- |
| 64 kB at half the time | No gain; see [the corrected benchmark](byte-path-baseline.md#correction-these-streams-were-too-fast-for-windows) | The gateway's profile is flat. Two hops' system calls take about 30% and encryption 13%, and no other step over 6%. |
| HTTP/2 at 1.25 times HTTPS | 1.13-1.39 for all processes | `net/http` starts a goroutine for each frame of 16 KiB, also in Go 1.28rc1. |
| Four uploads at 1.5 times MinIO | 0.8-1.2 | On tmpfs, the gateway spends 35% in the spool's page cache and 15% in SHA-256, and the nodes over half in allocating and writing pages. |
