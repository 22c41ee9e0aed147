# Windows that end where players switch

**Problem.** With replicas, a positioning costs only as much as one segment of 5 Mbit/s, so windows have about 6 blocks. One leave probability for all of them wastes most
at a start: a player stays on each rung of its climb for about two segments. On short clips the climb also raised that probability to 0.11, which shortened every later window.

## Replay

The scenarios' sessions were replayed through the window rule alone: 12.5 ms for a positioning, 196 MB/s, everything from replicas, and no queues, caches or manifests.
Figures are disk milliseconds for each played segment. The rules marked \* knew the survival curve of each context in advance.

| Rule | `capacity-library` | `library-climb` | `capacity-clips` |
| --- | --- | --- | --- |
| One measured probability, and a short first window | 23.17 | 18.67 | 22.91 |
| \* Separate curves for audio, video and the first window | 22.71 | 18.29 | 21.85 |
| \* Also by rung, position and the stream's age | 22.73 | 17.60 | 20.65 |
| \* Also by buffer, pace, and the cause of the run | 22.57 | 17.52 | 20.66 |
| **Switches learned by rung and by the number of the stream's segment** | **22.78** | **17.61** | **20.22** |
| Every window exactly as long as its run | 18.34 | 13.81 | 17.52 |
| The delivered bytes alone | 16.67 | 11.74 | 11.18 |

So a stream's history is worth 1 to 2% unless players climb, and nothing else that a gateway sees adds as much as 1%. The rest of the gap to the exact windows is seeks, exits and switches
that the benchmark draws at random.

## Design

| Option | Verdict |
| --- | --- |
| The gateway learns the whole survival curve | It must take silence for leaving. A gateway that sees only some of a stream's requests, as during an overload, would learn windows of one block, and multiply the disk time. |
| Ratios of request counts at consecutive positions | It needs no state, but the noise of two counts exceeds a probability of 0.03. |
| **The gateway learns only switches, from pairs of consecutive requests. Nodes still measure leaving.** | Chosen. A missing request loses a sample and biases nothing. |

The length follows from dynamic programming over the next 128 blocks, which also places the last window before a file's end. The nodes' figure includes switches, so half of it is used; the whole cost 0.04 ms more.

## Not built

| Lever | Gain, calculated | Why not |
| --- | --- | --- |
| Audio inside each rung's replica | 0.7 ms in the library, 1.6 on clips | A format change. Assigned memory already takes the most read audio. |
| Interrupting a window whose viewer has left | Under 0.1 ms | A queued one is already cancelled, and a running one lasts 0.1 s. |
| Slower filling of long buffers | Up to 3.4 ms | Real players take it for a slow link, and lower their rung. |

## Trials

`capacity-clips`, seed 9201, 143 playing viewers for each disk, no admission, 75 s on 8 cores. Each ran once, on a copy of one cluster, in the order first, third, second.

| Build | Disk ms | Operations | Bytes read for each delivered | Hedges | Busy | p99 start |
| --- | --- | --- | --- | --- | --- | --- |
| None of the changes | 25.5 | 1.01 | 1.18 | 0.082 | 0.91 | 0.55 s |
| Manifests without a header read, and hedges after 700 ms instead of 300 | 24.3 | 0.86 | 1.19 | 0.022 | 0.87 | 0.52 s |
| **Also the forecast** | **22.0** | 0.88 | 0.96 | 0.050 | 0.78 | 0.50 s |

By their counts, the manifests saved 0.09 operations a segment and the hedges 0.06. The hedges return in the last row because the disks are no longer saturated.

**The manifest's length** could also be in the record, which needs a format change in three roles, or in the file's name, which v0.7.0 would ignore. An extended attribute needs neither, and the scrub adds it to older files.
