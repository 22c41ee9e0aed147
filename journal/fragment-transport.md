# The fragment transport

**Problem.** Each segment takes 8 reads, so the transport's CPU counts 8 times. Reads also need cancellation, deadlines and queue
feedback, and a gateway cannot afford several connections to each of 1,800 nodes.

## Alternatives

Commit f787665 has all of them: `go test ./internal/transport -run '^$' -bench Alternatives -cpu 4`. The next table is CPU µs for one
read from the page cache, client and server together, with 8 in flight: three runs on an idle 32-vCPU AMD EPYC machine, over
loopback, with 512 KiB frames.

| Transport | Connections | 2 KiB | 312 KB |
| --- | --- | --- | --- |
| **Framed TCP** | 1 | 13-14 | 222-258 |
| HTTP/1.1, `pread` | 8 | 70-80 | 223-230 |
| HTTP/1.1, `sendfile` | 8 | 84-100 | 158-181 |
| **Framed TCP, TLS** | 1 | 14-16 | 558-703 |
| HTTP/1.1, TLS | 8 | 80-87 | 545-612 |
| HTTP/2, TLS | 1 | 201-219 | 2,168-2,444 |
| Bare TCP, `pread` | 8 | 27-30 | 171-189 |
| Bare TCP, `sendfile` | 8 | 25-27 | 151-152 |
| Bare TCP, `mmap` | 8 | 25-27 | 88-129 |

Framed TCP stays. It is 5 times cheaper than HTTP/1.1 for small reads and equal for large ones, where HTTP/1.1 needs a connection
for each read in flight and cancels by closing it. HTTP/2 multiplexes too, at 4 to 14 times the CPU.

`sendfile` and `mmap` are cheaper than `pread` for large blocks, by 20-37 and 44-83 µs. That is 0.06-0.12 and 0.14-0.27 s/GB, against a
plaintext miss of about 0.2 s/GB. They were left out: `sendfile` does not work under TLS, the default, and both can wait for a disk
in the middle of a frame, which stalls every response on the connection. A truncated file would also break the frame after its header.
[read-cpu.md](read-cpu.md) later added `sendfile` for plaintext reads.

## Encryption

TLS on fragment reads adds about 0.6 s/GB, a third more than plaintext ([figures-v0.4.0.md](figures-v0.4.0.md)). `--plaintext-reads` is off because
it exposes video bytes on the cluster network. Turn it on where that network is trusted and CPU limits the gateways.

## Each change by itself, at saturation

`go run ./test/peers --server-cores 4 --client-cores 2 --duration 2s --pause 0 vodstore`, the builds in turn, three rounds. The machine
was shared, and its load changed a build's figures by up to 30% between rounds.

| Build | 2.5 MB, TLS, s/GB | Plaintext, s/GB | 16 KiB, TLS, ms | Upload, s/GB | One upload, MB/s |
| --- | --- | --- | --- | --- | --- |
| All changes | 2.11-2.32 | 1.18-1.57 | 0.22-0.28 | 5.8-6.9 | 479-577 |
| Without storing during the transfer | 2.10-2.46 | 1.38-1.76 | 0.26-0.28 | 6.8-7.8 | 336-422 |
| Without joining TLS records and HTTP headers | 2.25-2.84 | 1.14-1.60 | 0.26-0.31 | 6.6-8.5 | 390-514 |
| 256 KiB frames | 2.38-2.77 | 1.16-1.67 | 0.23-0.29 | 6.2-7.6 | 443-524 |
| Without `autotune` | 1.85-2.50 | 1.26-1.58 | 0.24-0.36 | 6.5-8.0 | 400-523 |
| Without raw system calls | 2.15-2.54 | 1.17-2.21 | 0.23-0.34 | 5.2-7.9 | 415-678 |

Three effects held in every round. Storing during the transfer makes one upload 1.2 to 1.7 times as fast. Joining TLS records saves
12 to 24% of an upload's CPU. A frame that holds a whole block saves 6 to 16% with TLS. Raw system calls and `autotune` are within
the noise at saturation; they exist for low rates ([scheduler-wakeups.md](scheduler-wakeups.md)). In two rounds `autotune` cost 8 and 23%
with TLS, which was noise ([read-cpu.md](read-cpu.md)).

All changes together, on the idle machine with 12 server cores (19430e4, three runs; f787665, two runs in a later benchmark):

| | Before | After |
| --- | --- | --- |
| 2.5 MB, TLS, s/GB | 3.00-3.23 | 2.52-2.55 |
| 2.5 MB, plaintext, s/GB | 2.18-2.36 | 1.89-2.02 |
| 16 KiB, TLS, ms | 0.368-0.374 | 0.268-0.270 |
| Cache hits, s/GB | 0.60-0.69 | 0.60-0.62 |
| One upload, MB/s | 377-679 | 1,092-1,112 |
| Four uploads, MB/s | 647-1,322 | 1,012-1,277 |

A third run of the new build was lost when SeaweedFS's balancer dropped a `.vif` file and the benchmark stopped. Its
replacement (7cff00a) had uploads of only 290 and 854 MB/s. Like the worst run of the old build, it was the first on
a newly booted machine; the first use of guest memory is the likely cause, but that was not confirmed.

## Uploads

The target of twice MinIO's rate came from a measurement of MinIO at 21 s/GB with 2.5 MB objects. With 250 MB files it needs 5-6 s/GB and
comes close to the disk's limit, 1.6-2.5 GB/s divided by 1.5. We need 7 s/GB, of which AES is 1.0 and SHA-256 0.75; most of the
rest is kernel copies, into the spool and over loopback. MinIO encrypts nothing here and has no spool.
