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
