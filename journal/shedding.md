# The reserve in bitrate

**Problem.** Admission left 20% of its limit free, and viewers still stalled once their cost rose by well over 25%. Adaptive players can give up
most of the transfer time instead. [The design page](../docs/design.md#shedding) describes the result.

Figures are simulated unless they say otherwise: `overload-adaptive.yaml` on disks of a third of the speed, one seed each. The runs are chaotic, so differences under a factor of 2 in stalls are noise.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to pace | Trickle the body: each paced viewer holds a segment in memory. Delay the header: dash.js subtracts latency. Withhold the last byte. | **The last bytes.** It needs no memory, and a progressive player has its data early. |
| Who decides | Each gateway from its latencies; the controller | **The controller.** Admission must know what is shed, and probes of all gateways add up. Gateways echo its state, so a failover loses no evidence. |
| Evidence | Observed switches; `User-Agent`; probes | **Probes with controls.** The generator's fixed players switch too: 13% go down within 32 s, and 60% in `overload-frequent-switches`. |
| Lower rungs for new starts | Omit them from the playlist | **Not built.** Starts are refused while load is shed, and an omitted rung cannot be restored. |

## What each part gains

Every read takes 1.5 times as long, with one server paused at the admission limit.

| Variant | Viewers before | Stall ratio | Lost bitrate |
| --- | --- | --- | --- |
| No shedding | 413 | 14.9% | 17% |
| No shedding, reserve 0.05 | 476 | 30.9% | 30% |
| First version | 438 | 0.40% | 30% |
| The same without deferral | 438 | 2.0% | 30% |
| The same without short windows for a rung that is being left | 456 | 2.4% | 37% |
| Also pacing short buffers that are within the limit | 451 | 0.03% | 42% |
| Final, three seeds | 433-437 | 0.03-0.10% | 31-32% |

## Wrong guesses

- **Pacing only buffers over 12 s.** Drained players then saw a fast link and switched up again. Pacing at the excluded bitrate is faster than playback, so it is safe for any buffer.
- **One limit for all streams.** Shaka players switched together, 160 up and 120 down in alternate 10 s, and each switch reads a new window. Limits now differ by up to 1.4 either way.
- **Pacing at exactly the bitrate.** It drains nothing, but dash.js kept its rung, because each slow read replaced a hold with latency.
- **Shedding from a queue of 1.5 s, with half of the sheddable load credited.** A pause at the limit then cost 1 to 15% of the bitrate, and 20% on real processes. From 2.25 s and with 35% it costs 0.5 to 2%, and 3% fewer viewers are admitted.
- **Trusting the inferred buffer.** A player at 1.1 times the speed looks steady while the estimate drifts without bound. `TestNoSignalStallsAPlayerThatIgnoresIt` found two such stalls.

## What only real players showed

| Finding | Change |
| --- | --- |
| Shaka Player abandoned each response after 5 s without a byte, and stalled for good. | Four bytes are withheld, and sent at equal intervals. |
| hls.js and dash.js were hardly paced. They send no CMCD by default, and slow responses kept them from looking steady. | A player's speed is remembered until its inferred buffer grows. |
| hls.js switched because of a slow read, was taken to obey CMSD, and was no longer paced. | Long buffers are always paced. |
| dash.js ignores pacing near its bitrate until 13 s of its buffer are gone. The model had dropped after 9 s of pacing. | The model was corrected. That of hls.js predicted the three new conditions within 1 s. |

With real processes, a pause at the limit made a queue for 40 s, and shedding prolonged it to over 90 s: 22% of the bitrate were lost instead of 6%. Every stream above the limit
switched at once and discarded its window, although the disks work only when a window begins. Limits now change near the end of a window. In the simulator that lowered the loss from 31% to 27%, and
the stalls to at most 0.003%, even with the corrected dash.js.

## Deferral is no reserve for fixed players

Players fetch 1.33 segments for each played one. Under overload, however, their buffers stop growing by themselves.

| Fixed players | Without | With |
| --- | --- | --- |
| Deferring buffers over 30 s under overload; five times the seeks | 0.37% stalls | 0.17% |
| The same; ten times the seeks | 14.4% | 13.9% |
| Also slow filling from 12 s after a seek; ladders; single files | 15.1%; 9.1% | 10.0%; 8.8% |
| Deferring whenever the disks are busy (`0460b067`, removed): segments for each played; busy time, two seeds | 1.33; 0.81, 0.78 | 1.25; 0.79, 0.77 |

The last gains about 2%, where 11% were expected: without CMCD a filling player cannot be told from one at twice the speed, and read-ahead wastes what the player no longer does.
It would also take buffers from viewers who are at no risk. With a reserve of 0.05, fixed players stalled for 12% at five times the seeks, so theirs stays 0.2.

With ten times the seeks, adaptive players stall for 6% instead of 22%. The rest is positioning, which no rung saves.

## The lowered reserve still covers what the full one did

| Adaptive players at the limit, two seeds | Without shedding: viewers; stalls | With: viewers; stalls; lost bitrate |
| --- | --- | --- |
| Five times the seeks | 422-427; 4.5-5.3% | 435-460; 0.02-0.33%; 26-33% |
| Six times the switches | 422-427; 0.001% | 435-460; 0; 20-24% |

## The rules after v0.7.0

### Under overload

Step 1 begins when the disks' mean queue exceeds 1.5 s. Above 2.25 s the controller lowers a limit on the bitrate, and it raises that again as the disks become idle.

| Step | Streams | Signal |
| --- | --- | --- |
| 1. Defer | All with over 30 s of buffer | Segments arrive at about their playing speed, so buffers hardly grow, and no player needs a lower rung. |
| 2. Limit | Ladders, the highest rungs first | `CMSD-Dynamic: "vodstore";mb=KBPS`, which Shaka Player obeys by default |
| 3. Pace | Those that ignore CMSD, such as hls.js | Responses take as long as on a link that is too slow for the excluded rungs. |

A stream's limit changes when its read-ahead window is about to end, so that a switch discards nothing. A paced response is sent at once except for its last 4 bytes, so it holds no memory.
Every other segment of a ladder carries a very high `mb`, which lifts an earlier limit.
Shaka Player returns to its rung within 30 s of the limit's end. hls.js can take over 2 minutes, because it buffers 60 MB of the lower one.

| Who is protected | Rule |
| --- | --- |
| Any player | A response is delayed by at most 7 s and a third of the buffer, counted from the request. The first one after a start or a seek never is. |
| A viewer at up to twice the speed | Without CMCD, the buffer is estimated for that speed until the player has shown normal speed. A viewer who then speeds up while being paced, with a player that keeps its rung, can stall. |
| A player that keeps its rung | Pacing ends after 40 s. It takes at most 5 s of the buffer, or more while 20 s remain. |
| A CDN or a caching proxy | No signal is sent for a request with `Via` or `CDN-Loop`, through the nginx example, or after a skipped segment. A response with a limit may be cached for at most 10 s. |

### Evidence

A player that switches rungs may still ignore a limit. While the disks are over 25% busy, gateways therefore **probe** up to 3% of the ladders' streams: for at most 32 s, they
exclude the present rung. Four times as many streams are observed without a signal. The difference between the two groups, less two standard deviations, is the share of adaptive players.
Probes cost up to 0.5% of the bitrate in the first minutes, and then run about 15 times a minute in the whole cluster.

The **sheddable load** is that share of the disk time which the lowest rungs would save. The reserve falls by 35% of it, to no less than a quarter of `--admission-reserve`.
Single renditions, fixed players and viewers behind a cache add nothing to it, and so keep their reserve. Bitrate that has been shed counts as load, so shedding admits no further viewers.

### Figures

These are single runs on emulated disks, with the generator's [adaptive players](../scenarios/README.md#adaptive-players), on shared cores of a 32-core machine.

| `vodstore bench scenarios/…` | Result |
| --- | --- |
| `overload-adaptive.yaml`, seeds 1 to 3: at the limit and beside a paused server, every read takes 1.5 times as long | Stall ratios of 0.02 to 0.03%, and 25 to 28% of the bitrate lost. Two minutes after the end, 7 to 9% were still lost. |
| `capacity-adaptive.yaml --seed 9201`, 75 s at 190 and 202 viewers for each disk | No refusal, and 0.12% and 0.41% of the bitrate lost. The reserve was 0.12. Without shedding, 10% of the starts were refused at 190. |
| `test/bench/players/shed.js`: 12 real players in Chromium, while reads take twice as long | None stalled. Shaka Player lowered its rung within 20 s, and hls.js within 30 s. |
