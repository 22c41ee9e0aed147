# Uploads on saturated disks

**Problem.** `go test ./test/faults -run Local -duration 5m -seed 7 -saturate -clients 400 -client-pause 30ms` failed: uploads exceeded the client's 45 s.
They get 10% of a saturated disk, and nothing refused one before 5 minutes.

The test's 400 clients are a closed loop. Uploads are about a fifth of its disk operations and have the lowest priority, so they absorb all the waiting:
at 10 uploads a second, some 200 clients wait for 20 s. The mean cannot fall unless uploads cost less, get more of the disk, or are refused. A larger share would
come from admitted streams. What can fall is the tail: a node served its blocks by arrival, so an upload queued again for each window of 16 blocks and for each replaced
server, and the slowest nodes kept receiving new copies.

## Runs

One run each, on a shared machine; the first had 10 cores and the others 4, or spare ones. Times are of `PUT` uploads that succeeded or timed out. From the sixth row on the test
also has resumable uploads and media files, which count as uploads.

| Design | Minutes | Uploads | Median, p99, slowest s | Result |
| --- | --- | --- | --- | --- |
| v0.2.0 | 2 | 1,270 | 19.6, 45, 45 | 14 timeouts |
| Merge up to 8 waiting blocks into one operation (f05030e, removed) | 2 | 2,361 | 1.6, 14, 19 | Passed, but invalid |
| The same | 5 | 6,382 | 2.2, 12, 23 | Passed, but invalid |
| Order by the upload's start; avoid nodes with a backlog; refuse at 30 s | 2 | 1,289 | 17, 29, 33 | No timeout; 13 refusals |
| The same, refusing at 60 s (a391b4f) | 5 | 4,684 | 7.7, 28, 33 | No timeout; a metadata shard stalled |
| The same, refusing at 20 s | 3 | 1,439 | 16, 41, 69 | 1,716 refusals. Only resumable uploads, which take several requests, exceeded 45 s |
| Estimate from the spare capacity | 3 | 2,196 | 11, 29, 45 | 6 refusals; 9 commits starved |
| Order the commits of one ID (v0.3.0) | 5 | 3,683 | 8.4, 34, 45 | 8 refusals; the timeouts overlapped faults that excuse them; a metadata shard stalled |
| The same with the metadata stall fixed (497a820) | 5 | 5,317 | 5.1, 28, 38 | 25 refusals; no upload failed the check |

The last two runs each still failed the test with one segment that got 503. The order and the choice of nodes were not measured separately.

## The wrong first answer

Merging adjacent writes is what a disk scheduler does, and it passed at once. But the injected service time is defined for each block, with no discount for
batches, so the pass came from making the stand-in disks faster. A unit test had said so, with 20 operations for 20 blocks, and was changed instead of
heeded. It is restored.

## Decisions in v0.3.0

- **Order.** The sender passes the upload's age, and a copy's first 32 blocks rank by the upload's start on every node, replacements included. Ranking all
  blocks that way would let one film starve every later upload.
- **Choice of nodes.** A node with more than 3 s of backlog refuses the first offer, and is then drawn with a tiny weight. It stays a candidate, or a wait would
  relax the zone rule.
- **Refusal at 20 s.** Refusing is not free: a refused client returns to playback, the disks fill, and the admitted uploads drop to 10%. With the backlog estimated
  from the recent rate, 20 s became up to 43. The estimate now assumes that the foreground load doubles. That also stops a burst on an idle disk from being judged by the 10% share.
  It remains an estimate: the slowest upload took almost twice the limit.
- **Commits.** Once uploads finished in order, many overwrites of one ID reached their conditional write together. With lookups at 0.2 s, some lost every
  attempt for 15 s while 20 to 30 others succeeded. A gateway now runs its commits of one ID in order.

The test first counted any 503 as a violation. It now accepts a backlog refusal while another upload really takes 10 s, and still no timeout.

## Refusing on a prediction was wrong

The fault test first accepted a refusal if any concurrent PUT took 10 s. A review found that a PUT which a fault had slowed down counted too, so those were left
out. The saturated configuration (seed 7, 5 minutes) then failed twice, on 10 and 12 cores, with 273 and 379 unconfirmed refusals. One of the runs had 3,157 refusals.

A third run (10 cores; 30 unconfirmed of 789 unexcused refusals) logged each node's state when it accepted a copy, and the time from the copy's first block to its commit:

| Estimate, s | Copies | Real time, s: p10, median, p90, longest |
| --- | --- | --- |
| 0 to 1 | 61,009 | 0.0, 0.0, 0.1, 27 |
| 1 to 3 | 3,784 | 0.2, 1.4, 9.8, 29 |
| 6 to 10 | 860 | 0.3, 3.5, 8.1, 31 |
| 10 to 15 | 2,549 | 1.3, 5.8, 13, 30 |
| 15 to 20 | 5,762 | 3.0, 7.1, 14, 32 |

- The estimate is about 2.5 times the median wait. It assumes the 10% share, but the foreground utilization was about 0.8 and uploads got much of the rest.
- No factor would fix it: the longest wait is about 30 s at every estimate. A burst is accepted before its blocks are queued, and a copy also waits for its upload's other nodes.
- The guess that `SIGSTOP` inflates the service time was wrong. At the 25,409 refusals by nodes it was at most 13.5 ms, against 10 to 12 injected.
- The 28 unconfirmed refusals at the start of that run had a real backlog, with PUTs of 15 to 33 s, but gateway faults excused all of those. An immediate refusal is short, so a history can confirm it only by luck.
- Refusals did not shorten the other uploads much, because a refused client returns to playback, which outranks them.

| Option | Assessment |
| --- | --- |
| Refuse new uploads when the oldest waiting write is old | Observed, but no better as a predictor: at an age of 15 to 20 s, new copies took 2.9, 11.5 and 18 s (p10, median, p90). The uploads that will be late are already accepted |
| Never refuse | Nothing bounds the wait |
| Fail a copy that has not started after 30 s | In a lasting overload each node starts a different subset just before its deadline, so few uploads get all 12 copies |
| Let the gateway wait and offer the copy again | No wasted writes, but each refusal costs a TLS handshake and each round a catalog write |
| Queue at once; at 25 s, refuse if more than 8 s of older writes remain (**chosen**) | All nodes decide at the same age, before the busy ones have written anything of the upload. The estimate's error applies only to the last 8 s |

Only the last was built; the first was judged from the log, and the others by reasoning. 25 s + 8 s leaves 12 s of the test's timeout for a replacement and the commit. No other values were tried.
The cost is that a real overload is reported after 25 s and not at once.

- **One refusal withdraws all unfinished copies.** Otherwise the other busy nodes would write an upload that then fails. Choosing again costs no position, because the rank is the upload's start.
- **The refusal carries the estimate,** and the weight of a server falls with its fourth power. The limit of 20 s had also kept the queues level. The gain of this was not measured alone.
- **The check repeats 1 s after a late acceptance.** In the first run, a gateway resumed from a pause and opened 400 overdue copies within 2 s. Each saw a short queue, and some then took 17 s.
- **The error names the backlog** only if the refusing nodes would have sufficed. One of them used to label a failure that dead nodes had caused.

PUT times are of those that no fault excuses. The code before the change had no 25 s rule in its check.

| Code | Seed, cores | Uploads | Backlog refusals: all, unexcused | Median, p99, slowest s | Result |
| --- | --- | --- | --- | --- | --- |
| Before | 7, 10 | 5,636 | 1,145, 789 | 3.5, 23, 34 | 30 unconfirmed refusals |
| Without the repeated check, 150 s | 7, 10 | 1,619 | 19, 7 | 15, 32, 34 | Passed |
| With it | 31, 4 | 3,527 | 0, 0 | 8.4, 22, 26 | One tus request got 409 (below) |
| 070ead5 | 7, 10 | 6,164 | 5, 0 | 3.7, 31, 34 | Passed |
| 070ead5 | 7, 10 | 4,187 | 11, 0 | 12, 30, 32 | Passed. 3 excused uploads timed out: they met an outage and a gateway pause of 9 s |
| 070ead5 | 1207, 10 | 4,681 | 20, 0 | 9.2, 29, 31 | Passed |
| 070ead5 | 4402, 4 | 4,006 | 0, 0 | 7.7, 22, 34 | Passed |

The p99 rose from 23 s to 30 s, which is the price of serving what was refused. Runs of one seed differ widely, probably because the test turns a node's injection off when its repair is slow.

The checker now accepts a refusal only with `-saturate` and after the request has itself waited 25 s, in addition to the confirming PUT.

## A tus chunk that ran after its abort

On 4 cores a client reset a `PATCH` on HTTP/2, read the offset with `HEAD` 250 ms later, and got 409 for a chunk at that offset. The offset had since grown by exactly the aborted
chunk's bytes, so its handler had taken the upload's lock after the `HEAD`. A `PATCH` whose request has already ended now writes nothing. On HTTP/2 that is exact, because the reset precedes
the `HEAD` on the connection. On HTTP/1.1 the gateway learns of an abort only at the end of the body, so the race remains; a client handles 409 with another `HEAD`, but the checker would report it.
