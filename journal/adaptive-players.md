# Adaptive players in the load generator

**Problem.** The generator's players chose rungs at random, whatever the responses. So no trial could show a gain from shedding bitrate, nor a loss of
bitrate from the reads that the disks defer on purpose.

## Design

| Option | Verdict |
| --- | --- |
| A link for each viewer, and the player's rule alone selects the rung | The unloaded mix of rungs and switches would differ from that of all earlier figures. |
| **The rule only lowers the rung of the random sequence** | Chosen. Without load both kinds of player make the same requests, and one run gives the lost bitrate. |
| Real players | A page costs far more than a viewer may: a trial has 3,000 to 5,000. |

Segments are scaled, so loopback delivers them at once. A sample is therefore the measured time to the header, and the longer of the measured body time and the viewer's link time.

## Calibration

`test/bench/players/calibrate.js` ran hls.js 1.7.5, Shaka Player 5.3.8 and dash.js 5.3.0 with default settings in Chromium, once, all 24 pages at a time. The ladder is 1.5, 3, 5, 8 and 15 Mbit/s on a link of 60.
Each condition lasts from 60 to 140 s. Cells give the mean requested Mbit/s, the seconds to the first lower rung, and the seconds from the condition's end to the top rung, **real → model**.

| Condition | hls.js | Shaka | dash.js |
| --- | --- | --- | --- |
| None; every header 1 s late; every fourth 3 s late | Unchanged in both | Unchanged in both | Unchanged in both |
| Paced at 7 Mbit/s | 5.6, 9, 60 → 5.6, 9, 60 | 4.6, 15, 9 → 6.1, 19, 21 | 5.6, 18, 10 → 5.7, 11, 18 |
| Paced at 4 Mbit/s | 3.6, 15, 64 → 3.6, 15, 64 | 2.3, 15, 21 → 3.9, 17, 31 | 3.0, 14, 14 → 3.6, 17, 26 |
| CMSD `mb=5500` | Ignored in both | 5.5, 7, never → 5.5, 6, never | Ignored in both |
| Every header 3 s late | 9.4, 20, 0 → 9.6, 20, **36** | 3.0, 9, 27 → 4.0, 10, 46 | Unchanged in both |
| Every fourth 6 s late | 12.2, 27, 0 → 12.3, 31, 4 | 5.0, 17, 25 → 4.7, 17, 38 | Unchanged in both |

Only Shaka stalled: 1.7 and 6.1 s when paced (model: 3.1 and 9.0), and 10.4 s with the 6 s delays (**model: 0**).
The models were fitted to these runs, and the test's tolerances were set afterwards, so there is no independent check.

## What this means for shedding

- **Shaka keeps a CMSD limit when the header disappears.** To restore the bitrate, send a high `mb`.
- **Latency alone sheds hls.js and Shaka, but not dash.js,** which subtracts it. Shaka collapses to the lowest rung at a constant 3 s, although 15 Mbit/s would have kept up.
- **Pacing far below the current rung stalls Shaka,** whose buffer is 10 s. Lower the pace in steps, or only after CMSD had no effect.
- **hls.js takes a minute to return** from a low rung, because it has buffered 60 MB of it.

## Wrong guesses

- Shaka's estimate as total bytes over total time never left the top rung under delays. It samples chunks, and chooses right after the first one, which carries the whole latency.
- A BOLA that holds its rung while the buffer is long made dash.js twice as slow as the real one. Its throughput rule and its buffer guard alone fit better.
- hls.js sizes its buffer for the next rung, not the previous one. Before that correction the model returned 28 s early.
- The generator's 10 s timeout for a whole request would have retried a paced segment forever. Adaptive players have 10 s for the header and 30 s for the body.
