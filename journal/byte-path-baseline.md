# What a byte from a replica costs

## Problem

Replicas serve nearly all objects of a library, but capacity trials scale bytes by 1/1,000, so this path had not been timed at its real size.

## Method

`go run ./test/peers replicas --server-cores 12 --client-cores 12 --duration 2s`, on a 32-vCPU AMD EPYC machine, over loopback, with files in memory. Both hops use TLS 1.3 with AES-128-GCM, and every byte is compared.
64 connections each read one video in order, without pauses, so the servers' cores are nearly saturated. The gateway has no cache. Many emulated disks of 5 ms make the nodes read windows.
v0.7.0 and `c8a83bd2` ran alternately, three times each, and nginx in each of the six runs.

| CPU ms of all servers for one segment | Replicas: v0.7.0 | `c8a83bd2` | Fragments: v0.7.0 | `c8a83bd2` | nginx proxying nginx |
| --- | --- | --- | --- | --- | --- |
| 2.5 MB, HTTPS | 9.5-10.1 | 9.1-10.6 | 10.0-10.3 | 9.6-11.0 | 9.4-10.5 |
| 2.5 MB, HTTP/2 | 11.8-12.4 | 12.1-12.6 | 12.4-14.2 | 12.6-14.3 | 9.9-10.9 |
| 64 kB, HTTPS | 0.63-0.66 | 0.61-0.68 | 1.07-1.17 | 1.04-1.11 | 0.34-0.37 |
| 64 kB, HTTP/2 | 0.73-0.75 | 0.67-0.77 | 1.19-1.23 | 1.15-1.27 | 0.38-0.41 |

- A large segment from a replica costs 0.95 to 1.06 times nginx's in the same run. HTTP/2 costs 1.17 to 1.34 times HTTPS.
- Audio is the gap: 1.7 to 1.9 times nginx's. Its cost is in the requests, not the bytes.
- The two versions do not differ.

## Limits

- Direct reads are not covered, because a node uses them only on a real disk that seeks.
- nginx was configured once, with buffers of 256 kB, and not tuned further. On 5 cores of a busy machine, one run gave 10.1 ms against nginx's 7.4, so the ratio depends on the machine.
- Wrong guess: that a gateway's `no-replicas` policy selects the fragments. Only the controller reads it, and the first run's "fragments" were 100% replicas. The suite prints that share for this reason.

## Correction: these streams were too fast for windows

64 connections without pauses exceed one viewer's rate many times over. Such a stream's reads count as excess and get no windows, so each segment above paid for a report and a disk operation of its own.
The suite now moves to a new stream every 48 requests. That is a correction of the benchmark, and no gain of the product.

`--server-cores 5 --client-cores 3 --duration 2s`, on 8 cores of another, otherwise busy machine, three times alternately:

| CPU ms of all servers for one segment | Replicas: v0.7.0 | `74e7a3f2` | Fragments: v0.7.0 | `74e7a3f2` | nginx proxying nginx |
| --- | --- | --- | --- | --- | --- |
| 2.5 MB, HTTPS | 7.7-8.1 | 7.2-8.3 | 7.4-9.3 | 8.5-9.6 | 5.9-6.5 |
| 2.5 MB, HTTP/2 | 7.7-9.3 | 8.4-9.7 | 8.2-9.7 | 8.9-10.6 | 6.2-7.4 |
| 64 kB, HTTPS | 0.27-0.30 | 0.31-0.34 | 0.35-0.36 | 0.36-0.45 | 0.18-0.23 |
| 64 kB, HTTP/2 | 0.31-0.43 | 0.35-0.44 | 0.46-0.59 | 0.49-0.63 | 0.23-0.27 |

- The 64 kB figure is half of the first table's, but nginx is faster on this machine too. Against nginx it is 1.3 to 1.4 for v0.7.0, and 1.4 to 1.9 for the new version.
- **The new version costs more for each request:** 3 to 25% at 64 kB. Two gateways on one cluster at the same time took 0.235-0.262 ms (old) and 0.275-0.297 (new). Their profiles differ in many added steps
  of under 1% each, such as the check for a metadata outage, the shedding signal and the count of departures.
- On this machine a large segment from a replica costs 1.17 to 1.42 times nginx's, in both versions, and so misses the target of 1.1. HTTP/2 costs 1.12 to 1.21 times HTTPS in the new version.

## Uploads and downloads

One run each, on busy cores, with TLS in the cluster. Nothing here was changed.

| Operation | Measured | Profile |
| --- | --- | --- |
| Four uploads of 250 MB to ext4 | 5.6 CPU s/GB; on 6 cores 972 MB/s, against MinIO's 785 to 899 | Loopback 0.9, the nodes' page cache 0.9, AES 0.75, SHA-256 0.64, the spool 0.55, copies 0.46. At most a tenth looks removable, and 1.5 times MinIO needs 17 to 28% less. |
| An upload of 200 kB | 23 to 56 ms. CPU: gateway 8 ms, 12 nodes 26, metadata 10 | Flat |
| An upload of 250 MB over TLS | HTTP/1.1 0.48 to 0.68 s, HTTP/2 0.61 to 1.17 | |
| A download of 250 MB over TLS | HTTP/1.1 0.24 to 0.33 s, HTTP/2 0.38 to 0.47 | AES takes 36% of the gateway, and system calls 31%. |

A download makes a system call for each TLS record. Collecting 128 kB first lowered the gateway's CPU time from 1.54-1.74 to 1.48-1.72 s/GB over HTTP/1.1, and not at all over HTTP/2 (1.98-2.28; 1.88-2.35), in six alternating runs.
That is not worth 128 kB more for each slow download. [Repair](staged-repair.md) has its own file.
