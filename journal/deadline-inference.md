# Deadlines for players without CMCD

**Problem.** Most players send no CMCD. The gateway must still tell a start or a seek, which someone is waiting for, from a
prefetch, and must not let a greedy player claim priority.

**First rule:** a request inside the buffered interval, or up to 12 s past it, is in order; anything else is a seek.
Reading it against real player behaviour showed three faults, each now a case of `TestInferredDeadlines`:

1. A seek to a position near the buffer was a prefetch. That is 8% of uniform seeks in a 10-minute video and most of them in
   a clip, far more than a p99 allows.
2. A paced player that resumed after a pause, or came from a dead gateway, was taken to have an empty buffer. It then asked
   for one segment every 4 s, so the estimate never grew and it stayed urgent for good.
3. A download in random order, or a player that always reports `su`, was urgent without limit.

**Now:** a request is in order only if it continues one of up to three tracks exactly, and then has at least 3/4 of a
segment of slack. Other requests are seeks, unless the stream skips constantly (parallel fetches, or a load balancer without
affinity). A stream gets 20 urgent requests at once and 2 a second after that.

A seek to exactly the next unrequested segment is one in 60 for a 4-minute video, and a prefetch meets a hiccup 30% of the time:
half of what a p99 allows. It is recognized by arriving early, once the player has kept a steady pace for three requests.

A seek that goes unnoticed is worse than one slow segment. The player refills its buffer, the gateway adds that to the discarded one,
and the error stays for the rest of the stream. Under overload, one viewer with an 8 s buffer was served after all others and stalled
on segment after segment. The inferred slack is now limited to that of the player's last steady pace. The scenario that showed this has
a second such seek before any steady pace, so its stall ratio only went from 0.0056% to 0.0034% (one run each).

Known limits: before a steady pace, such a seek looks like a prefetch. If a load balancer spreads one stream
over more than about 10 gateways, each of its requests looks like a seek.

| Run (`vodstore bench`, one trial each) | Result |
| --- | --- |
| 32 s clips, no CMCD, a seek every 30 s, half load, 24 servers | p99 start 0.117 s, seek 0.168 s |
| No CMCD, one of 2 gateways killed at load 0.67 | 8.2% of reads urgent (6.3% in the same fleet's pause run, with CMCD); no stall |
| Load 0.85, half the players fill 200 s without CMCD | p99 start 0.146 s, seek 0.147 s; no stall |
| The same with `no-deadlines` | 0.649 s and 0.521 s; no stall |
| Load 0.85, paced players only | 0.240 s and 0.142 s; no stall |

## Strict deadline order starves long buffers

In a saturated `mixed` run, requests with a 60 s deadline waited up to 46 s. That is correct deadline order and caused no
stall, but players give up after 10 s and ask again: 1,668 timeouts in one run, each leaving a read in the queues.

- Slack beyond 26 s now counts one sixth in the queue, so a long buffer yields to a paced viewer for under 6 s. Timeouts fell
  to 681, all in the first 30 s of that run, when the fleet was overloaded by the scenario's own start (one run each, on a
  shared machine, together with the per-track rule).
- Compressing all slack was rejected without a trial: under overload, paced viewers' reads would pass new starts after
  4 s instead of 25 s.
- A read is now cancelled when its viewer disconnects; a request that shared it starts its own.
- Urgent reads have their own memory limit. The single FIFO limit admitted 51 segments of 2.5 MB, and a start waited behind
  prefetches there before its deadline could matter.

## Windows, pacing and shared streams

- Slack beyond 26 s no longer counts at all. Pacing now makes long buffers yield, and one sixth of their slack only added timeouts: 254
  against 175 at capacity, but 321 against 446 above it (simulator, one run each).
- Behind a per-request balancer, a skip that keeps the stream's pace is no seek, however long it is. A skip that exceeds the pace is
  one. That cut the p99 seek in an overload from 2.4 to 1.4 s (simulator). Such streams are not paced, because a missed seek would wait 4 s.
- The limit on urgent requests became one token bucket for all of a stream's requests. Clients that share a URL and report
  long buffers had escaped the old limit.
- A start is timed only by a request for position 0. Behind a CDN, the first request had been a miss 16 s later.

## The rules after v0.7.0

Disks serve the most urgent read first. A segment is due when its viewer's buffer runs out, and at most 26 s ahead. A start or a seek is due in 0.5 s.
A player can report its buffer. Otherwise the gateway infers it from the positions and times of the stream's requests.

A player may fill a buffer of 10 minutes at any rate, from an allowance of 30 minutes over all tracks that refills at 8 s per second. Beyond that, one stream may request 8 s of media per second, after a burst of 4 minutes. Further
requests run last and 16 at a time, so clients that share a stream's URL delay only each other. One that has waited for 5 s gets 503.
The same applies to a package's other files beyond 2 requests a second, after a burst of 60.
