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
| Order the commits of one ID (**chosen**) | 5 | 3,683 | 8.4, 34, 45 | 8 refusals; the timeouts overlapped faults that excuse them; a metadata shard stalled |
| The same with the metadata stall fixed (497a820) | 5 | 5,317 | 5.1, 28, 38 | 25 refusals; no upload failed the check |

The last two runs each still failed the test with one segment that got 503. The order and the choice of nodes were not measured separately.

## The wrong first answer

Merging adjacent writes is what a disk scheduler does, and it passed at once. But the injected service time is defined for each block, with no discount for
batches, so the pass came from making the stand-in disks faster. A unit test had said so, with 20 operations for 20 blocks, and was changed instead of
heeded. It is restored.

## Decisions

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

## The refusals are not all confirmed

The fault test first accepted a refusal if any concurrent PUT took 10 s. A review found that a PUT which a fault had slowed down counted too, so those are now left
out. The saturated configuration (seed 7, 5 minutes) then failed twice, on 10 and 12 cores, with 273 and 379 unconfirmed refusals and no other violation.

The second run's history has 3,157 refusals outside excusing faults, against 140 in the passing run on fewer cores. The weaker rule would have rejected 113 of them
too. They come in three bursts, of 10 to 20 s each. Not known yet: whether `EstimateUploadWait` is too high then (it multiplies the waiting writes by the service time
and assumes as little as 10% of the disk), or the uploads that would confirm it were cut off by faults. Comparing each node's estimate with the wait that its writes
then had would tell.
