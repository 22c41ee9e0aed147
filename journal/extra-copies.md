# Extra copies are striped

**Problem.** A crowd needs 4 to 25 times what a video's 12 servers can read. Extra copies may use 5% of the stored bytes, must be
ready within seconds, and the crowd may be anywhere in a 2-hour film.

## Options

| Option | Bytes for a crowd of 4.6 times its servers' rate, on 96 servers |
| --- | --- |
| Whole replica sets at a quarter of their capacity (the starting design; computed, not built) | all 84 other servers: 7 times the video's stored size |
| The same sets for a window of the video (computed, not built) | 7 times the window |
| **Chunks on different servers** (chosen) | 1.1 MiB for a video stored in 1.8 MiB, by `vodstore plan scenarios/premiere.yaml` |

Each segment is read at the crowd's *arrival* rate, however large the crowd gets. A premiere of 50,000 viewers in 10 minutes
reads each segment 83 times a second, which any 12 servers can do. Only the sum over segments is too much, so it is enough to
put adjacent chunks on different servers. The chunk length is chosen so that one copy can carry a chunk: longer chunks need more
bytes, and shorter ones more catalog entries.

The cost is many small copies: about 600 for `premiere`, and up to 2,048 in one placement. The controller batches their commits.
The crowd also depends on the controller to stay ahead of it, which is why the lookahead is 240 s.

## What went wrong

- **Sizing by the read rate** made 629 copies of four ordinary Zipf videos during one burst of buffer filling (simulation). Sizing
  by the playback rate plus 15 s of growth made 9.
- **Background priority starved the copies.** Their sources are exactly the servers without spare capacity. Near the limit, 43
  copies and moves were pending for over a minute, and counted as capacity meanwhile. They now compete with playback, under a
  budget of their own.
- **Moves chased the crowd** from chunk to chunk: 168 moves in a catalog of 240 fragments (simulation). Pausing moves for 30 s
  after a crowd's last new copy left about 90. No fragment moves twice in 10 minutes.

## An audience that appears at once

At 1,800 servers, the hottest videos needed 40 s to get their copies when the benchmark's whole audience appeared. I expected the
limit of 128 concurrent copies. The cause was the committed rate, which counts a segment when it plays: viewers who arrive with
full buffers, and without a start, are invisible for 26 s. Copies are now sized for at least 0.6 of the read rate. A real crowd's
forecast is higher than that already, so the burst of buffer filling does not count twice.

In simulation, a video that needs twice its servers' rate was still at 2.0 after 10 s, and is now below 0.8. On 96 slow servers
with Zipf 1.3 (one run each, on a busy machine), 42 copies were done after 8 s instead of 9, and 216 after 26 s instead of 22; refusals
fell from 22 to 14, and the longest segment from 12.7 to 11.2 s. There the sources limit the rest: 12 servers give the copies 105
blocks a second. The run at 1,800 servers was not repeated.

## Small catalogs

When the budget is too small, all of it was in use when the crowd reached the next chunk, and the bytes behind the crowd are
free only 15 s after their removal. Simulated crowd of 4 times its servers' rate on 72 servers; seconds of buffer lost:

| Change | 2 videos of 100 segments | 3 | 4 | 6 | 10 of 30 |
| --- | --- | --- | --- | --- | --- |
| none | 13.7 | 12.4 | 5.9 | 0 | 11.7 |
| stop starts when a chunk's first copies don't fit the ranking | 13.7 | 12.4 | 5.9 | 0 | 11.7 |
| shorter chunks | 13.7 | 12.4 | 5.9 | 0 | 11.7 |
| prefer a chunk's first copies 3 times more | 6.0 | 12.3 | 11.0 | 0 | 10.1 |
| **keep a quarter of the budget for turnover** (chosen) | 3.0 | 5.6 | 3.4 | 0 | 1.1 |

The price is more refusals in those catalogs (174 instead of 55 of about 800 with 3 videos). Admission still looks at the chunks that
are read now, not at the next ones, so such a crowd depends on a running controller.

## On the running cluster

Quiet 8-core VMs unless marked; the crowd's fastest server is paused in each. No viewer stalled.

| Scenario, seed | Need over its servers' rate | Efficiency | Refusals | Stored bytes at the end |
| --- | --- | --- | --- | --- |
| `premiere` at load 0.92, 1 | 4.8 | 0.936 | 0 | 1.535 |
| `premiere` at load 0.90, 3 | 4.3 | 0.907 | 0 | 1.535 |
| `crowd`, 3 | 4.7 | 0.853 | 0 | 1.536 |
| `crowd-cached`, 3 | 4.4 | 0.852 | 0 | 1.535 |
| 30 videos of 4 minutes, 64 servers, 12 gateways, crowd in 30 s; 1 (shared machine) | 3.9 | 0.798 | 20, in the first 8 s | 1.566 |
| the same, 2 | 3.7 | 0.809 | 0 | 1.574 |

Concurrent requests for one segment share a read even without a cache, so these runs needed 6.0 to 7.3 fragment reads per
segment instead of 8 (3.2 with the cache). [mechanism-gains.md](mechanism-gains.md) has the loss without extra copies: half of the premiere's capacity.

## Viewers who seek

On 216 and 432 servers, a premiere whose viewers seek every 3 minutes stalled 9% and 4% of all viewers (simulator). I suspected the
byte budget. A trace showed two other causes:

- Each chunk's first copy duplicated the fragment with the least capacity, so all of them were pulled from the slowest home, at 10
  blocks a second. The choice now also counts the blocks in transfer.
- One chunk length applied to the whole video. The crowd's chunks of 2 objects were kept after it had dispersed, which needed
  more copies than a video may have. Chunks are now halved only where the demand is dense.

Together they left 0 and 0.02% stalled. Ranking copies also by their homes' overload cut the refusals on 432 servers from 62 to 18 of 3,458.
