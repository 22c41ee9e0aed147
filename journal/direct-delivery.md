# Serving from the replica's node

**Problem.** Replicas serve most objects. If their nodes sent them to the viewers, most bytes would cross the network once, and the gateway tier could shrink to a fraction.

**The prototype** is b298acdb, and 2a240561 removes it. A gateway answers a segment request with a 307 to a healthy replica's node. The URL is a signed ticket for one block, valid for 2 s so that takedowns keep their limit.
The node reads a window of 4 blocks, verifies the object's checksum, and sends it. It has no ranges, no hedges and no audio of remuxed files, all of which favours it.

## CPU time

Both designs ran alternately on one cluster of 12 nodes, three times each, with 32 connections over HTTPS and every byte compared.

| CPU ms of all servers for one segment | Through the gateway | Redirected |
| --- | --- | --- |
| 2.5 MB | 6.5, 7.6, 8.8 | 3.8, 4.1, 3.8 |
| The gateway's part | 3.1-3.8 | 0.18-0.21 |
| 64 kB | 0.65, 0.71, 0.60 | 0.44, 0.49, 0.43 |

That is about half the CPU time and half the traffic. The connections to the nodes were warm, although a real viewer would make a handshake with each new node, and pay a second round trip for every segment.

## A paused node

hls.js, Shaka and ffmpeg each started a video, directly and through the shipped nginx. All followed the redirect, which nginx passed on instead of fetching and caching the segment.
The replica's node was then stopped just before a start, for at most 20 s. That was done twice for each of the 6 clients, the second time with both replicas' nodes.

| Seconds until playback | Through the gateway | Redirected |
| --- | --- | --- |
| All nodes run | 0.2-1.1 | 0.2-2.2 |
| Paused, 12 starts | 0.5-1.3 | 0.6-1.2 in 7 starts; **10.6, 10.7, 11.9, 20.1 and 20.3** in the others |

The quick starts were presumably sent to the other replica, or the gateway had just noticed the pause. In the others the browsers waited for their timeout of 10 s, and ffmpeg for the end of the pause.
Through the gateway, one paused node added up to 0.6 s to a whole start, and two up to 1.0 s; single segments were not timed.

## Decision

**The tier stays.** Once a viewer's request is at the paused process, nothing of ours can hedge it, so the limit of 500 ms cannot be met. A heartbeat before each redirect would only narrow the gap, and not help a transfer in progress.
A gateway inside the storage process has the same fault, and was not built. An nginx that followed the redirect itself would be a gateway without hedges. Every node would also need a public address and certificate.

| The peak of 219 GB/s, calculated | Gateways | Network, GB/s |
| --- | --- | --- |
| 6c644661, any gateway for each request | 264 of 25 Gbit/s | 656 |
| [Delegated reads](delegated-reads.md), any balancer | 132 of 25 Gbit/s, or 33 of 100 Gbit/s with 16 cores | 438 |
| Redirects, with 80 to 95% from replicas | 7 to 27 of 25 Gbit/s | 230-263 |
