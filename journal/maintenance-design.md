# Level-triggered maintenance

**Problem.** Repair, drain, rebalancing and garbage collection must survive a failover at any step, a restore and a
rolled-back disk, with 40 million records and memory that does not grow with them.

## Work queue

| Option | Verdict |
| --- | --- |
| A durable repair queue in etcd | 270,000 writes for a lost server, and the queue can itself be stale after a restore |
| An index from node to videos | 480 million keys |
| Scan, queue in memory, and decide again when the task runs | Chosen. A lost or stale task costs one more scan or one read |

The mover has no rollback code. An intent that the running controller is not working on is aborted by the collector, so a
failed pull, a commit with an unknown outcome and a dead predecessor all take one path, which every test exercises.

The planner's extra copies are short ranges, hundreds on one video. One compare-and-swap for each would conflict with all the
others, so edits that arrive during a transaction share the next one.

## Election

The design called for `concurrency.Election`. Its lease restarts at each etcd leader change, and its watch is silent on a
paused member. A heartbeat key needs only the hedged reads and conditional writes that the catalog already has. The standby
counts answered reads instead of time, so an outage of the store or a pause of the standby starts no election. The leader
never steps down on a timeout: the epoch already makes it harmless, and gateways are better off with its plans.

## Audits

An inventory has no video IDs, so it cannot be split by shard, and 1,800 inventories of 270,000 names are 15 GB. Batches that
fit in memory would need some 250 scans after a power loss. With 1,024 digests for each node, one scan compares all nodes in
30 MB, and a second lists only the buckets that differ. That made it affordable to audit everything after each election,
so no audit state is stored.

The first version held one mutex around the comparison. It now has one for every 8 buckets; the two were not compared.
`BenchmarkSurvey` (2 million records, 4 shards, etcd in the same process, a shared machine) scanned 1.15 million records/s,
and 0.64 million with digests for 1,800 nodes.

A review found a gap: a disk emptied after it had acknowledged a copy, but before the commit, passed its audit because no
record named the copy yet. The record then had 11 files until the next periodic audit. An intent's absent copy now keeps
its bucket open.

## Adopting a moved fragment after a restore

Writing the found file into the record is the obvious way, and unsafe. A file that moved after the backup looks exactly
like one that was retired and whose deletion is still in flight. Instead the file is passed as one more source to an ordinary
repair, which creates a new copy ID. It costs one copy, verifies every block, and needs no restore mode in the mover: it also
works for a node that returns long after deletion has resumed.

## Deciding that a node is down: four wrong versions

1. One failed poll after 1.5 s of silence. A run on 108 servers with no fault counted 6 repairs. The cause was not confirmed, but
   a stall of the controller fails one poll of *every* node, and any video with 3 holders down is repaired at once. Now
   two consecutive polls must fail.
2. "Most nodes are down" stopped repairs, but as a partition heals the count passes below half while the rest are still
   down and long past the repair delay. Now nothing is repaired for 10 s after the condition changes.
3. The condition counted nodes already judged down. Under the race detector a test caught a node being declared lost while
   the other 15 were one poll behind. It now counts nodes whose last poll failed.
4. Two failed polls, whatever the controller did meanwhile. A test of 40 repairs once counted 57 pulls on a busy machine. Single
   pauses of 0.5 to 4 s did not reproduce it, and neither did the first guess, a copy pulled again after a failed commit. Twelve
   seconds of SIGSTOP and SIGCONT at under 3% duty, from the start of the repair, did: 66 and 41 pulls in 2 of 32 runs. A starved
   controller completes some polls and not others, so healthy nodes go down a few at a time, below the guard for "most nodes".
   One that was down for 4 s cost 26 repairs. With the default delay of 60 s the same happens to every video on three such nodes,
   and the pulls to those nodes are cancelled.

| Option for version 4 | Verdict |
| --- | --- |
| More failed polls, or a longer timeout | Slows every detection, and only moves the threshold |
| Ignore polls that failed during a pause | A controller that stays slow would never find a failure |
| Cancel a repair when its node returns | Treats one effect. Plans would still show healthy nodes as down |
| Count silence in the controller's running time | Chosen. A 10 ms ticker measures the pauses. Without any, detection is as fast as before |

| Healthy nodes found down | Before | After |
| --- | --- | --- |
| 32 runs of the starved repair | 203 | 0 |
| All controller tests at once on one core with `-race`, 100 s | 460 (mean of two runs) | 2 |

The ticker cannot see a delay that affects the polls alone, such as a saturated link.

## Spacing the surveys

Surveys without progress repeated after ten times the last one's duration, to bound the load on the catalog. Under `-race` on busy
cores, four drains then stood still for over 60 s. A duration includes waiting: a survey that fails after the catalog's 10 s timeout
delayed the next by 100 s, and one inventory timeout by 10 minutes. The duration now counts up to 10 µs a record and 1 ms a node,
about ten times the measured cost. Taking the shorter of the last two durations was rejected, since an outage slows both.

## Rebalancing

Starting below half of a node's share queued 52 moves in a benchmark with no new node. Upload weights swing between 0.5 and
2 times with load, so the threshold is now a quarter. (The estimator also misjudged speeds during that benchmark's set-up,
which may have contributed.)

`TestNewNodeReceivesItsShare` once made 78 moves instead of 74 on two cores. The next scan waited for the queued tasks, but not
for the running ones, so it planned the bytes of slow moves again. Stalling the last 19 moves for 7 s gave 76, 76 and 77. It now
waits for running moves too. It does not wait for running repairs, which a large fleet always has.

## A drain that waited for nothing

After random kills under uploads, a node that no record named stayed `draining` for over 30 s. One cause reproduces it: a
gateway killed in mid-upload leaves an intent that names the node, and the drain waited for its 45 s timeout, the expiry pass
and the grace period. That took 58 s on `7cb0049`. A shorter timeout for all uploads would fail them in metadata outages that
they now survive. A drain aborts only the uploads on its node that have missed a renewal, 3 s after it first sees that, and
took 22 s (one run each).

## The rules in v0.5.0

### Drain and rebalancing

A draining node serves reads and refuses new copies. It becomes `drained` when no record or open upload names it and its moved
files are deleted. An upload whose gateway has died delays that by about 22 s. A dead node is drained by repair, without the delay.

`vodstore node list` shows what a drain waits for. `vodstore status` warns when it cannot finish: when fewer than 12 other
nodes accept copies, or when a video has fewer than 8 available fragments.

A node with less than a quarter of its share of the bytes receives fragments from the fullest nodes until it has 90%. Its share
is the smaller of its shares of disk space and of upload weight.

### Audits

An **audit** compares a node's files with the catalog, after it restarts or returns, after an election, and periodically.

| An audit finds | Action |
| --- | --- |
| A referenced copy is absent | Repair it |
| An unreferenced file of a known version | Use it as a source, and retire it once its fragment's home is verified |
| A file of a deleted version | Delete it |
| A file of an unknown version | Keep it; see docs/recovery.md |

The metadata members index the records by node, so a repair, a drain or a node's audit reads only that node's records. The
whole catalog is read for audits of all nodes, rebalancing, zone corrections and unreferenced files. The last two take at
most 2% of the time, so at 40 million videos they can wait for most of an hour. An external etcd has no such index.

### Garbage collection

A file is deleted only because of a retirement or its version's tombstone, never because a record is absent.

| Garbage | Deleted |
| --- | --- |
| A deleted video or an aborted upload | After about 6 s; within a minute if the upload's gateway died |
| A replaced version | After the gateway's `--stream-lifetime` (24 h) |
| Any of these on a node or disk that was unavailable | At the node's next audit |

A controller whose clock is far ahead aborts running uploads and ends streams of replaced versions early. It cannot remove a
current version.

#### A controller that is cut off

When most storage nodes do not answer, the leader assumes that it is cut off. It sends no plans, repairs only endangered
videos, and resigns if a standby reaches those nodes. For 10 s after this begins or ends, it repairs nothing for down nodes.

## The rules after v0.7.0

Each election raises an **epoch** that all roles compare, so a deposed controller changes nothing. A leader that learns of a newer epoch from
a storage node or a gateway ends its term, unless the catalog confirms it within 2.5 s. Every call to a storage node names the node's ID, so another node at that address refuses it.

Repairs, drains, rebalancing and extra copies all take these steps. An interrupted one is aborted.

1. The controller registers an intent with the target node and a new copy ID.
2. The target reads the fragment from another copy or decodes it, verifies every block, and fsyncs.
3. One transaction, conditional on the intent, references the new copy and retires the old one.
4. After `--move-grace`, and once 5 homes have the new record's marker, the old file is deleted by its copy ID.

A deleted or replaced version's space is free about 6 s after its retention. An unavailable node catches up at its next audit.

Gateways and controllers write and compare these deadlines, and those of signed paths, in the **cluster's time**, the median of several machines' clocks.
Health and `vodstore status` name each node whose clock differs from it by 3 s or more.

Repair needs no operator. The controller finds a crashed node **down** in about 2 s, and a paused one in 5 s. An **audit** compares a node's files with the catalog, after
the node returns, after an election, and periodically. Each disk's **scrub** verifies all its checksums continuously, with 1% of the disk's time, or more if a pass would take over 30 days.
It slows down while playback uses over 80% of the disk. `vodstore verify` checks videos on demand. Both read the disk itself, not the page cache.

| Cause | Repair starts |
| --- | --- |
| A node is down or a disk is hung | After `--repair-delay`, which an election restarts for a node |
| A disk has failed, or was emptied or replaced | Within seconds |
| An audit, the scrub, a read or `verify` finds damage | Once the copy's node confirms it |

A video with 9 fragments or fewer is **endangered** and does not wait for the delay, unless it lacks only 3 and these are in one zone. Videos with the fewest fragments go first,
then drains, then rebalancing. These use 60 to 75% of the disk time that playback leaves, and 3% of a saturated disk.

When most storage nodes do not answer, the controller assumes that it is cut off. It then repairs only endangered videos.
It resigns if it misses at least a quarter of the nodes and a standby under half as many.

Zone corrections, and the removal of files that their version's record or tombstone shows to be surplus, need a scan of the whole catalog. Such scans take at most 2% of the time, so at 40 million videos they can wait for about 100 minutes.
