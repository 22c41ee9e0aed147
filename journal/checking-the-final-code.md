# Checking the promises on the round's last code

A model that had written none of these mechanisms read them, aimed faults at them, and repeated the checks that [overloaded cores had invalidated](checking-the-growth-round.md#results).
That entry lists the promises and what checks each. This one adds the mechanisms that it had not reached.

## Mechanisms

| Promise | Check | Result |
| --- | --- | --- |
| Delegated reads return verified bytes, and takedowns take 10 s | Reading. Then 52,000 requests through random gateways, which were throttled, paused and killed, with a damaged node, overwrites, withdrawals and deletes | No wrong byte. The last segment came 2.4 s after its takedown. |
| A start that a busy gateway passes on stays linearizable | The same run: 4,124 starts, of which at least 54 were passed on, while gateways gave up 60 to 100% of their streams | No violation |
| A stale or repeated read order changes no response | Reading: an order needs a pending request's random ID, the cache key has the object's checksum, and a body of another length is discarded. Any node with the certificate can forge one. | No find |
| Assigned memory and alternates serve no stale bytes | Reading: their keys name the version, and the gateway verifies each object. `AllFeatures` corrupts replicas and empties flash. | No find |
| The warm standby changes no data | Reading, and the logs of `AllFeatures` | One find |
| `delays` is bounded, and reveals no token | Reading, and a search of its answer for every token of the run above | No find |
| Old disks of all members give no wrong answer, and present ones open | About 45 random restarts, old disks, restores, rebuilds and forced recoveries, with 3 shards on 1 and 3 members | One find, and no needless refusal |

## Finds

| Find | Shown by | Fix |
| --- | --- | --- |
| An S3 key returned to an earlier value after an acknowledged PUT. A gateway that was paused for 15 s after a commit stored the same pack again. | Processes: `TestUnconfirmedPutIsNotAppliedTwice` | It resolves that commit for the 50 s of a write, and otherwise answers 503. An idempotency key would add a receipt to every pack. |
| A standby controller could not load a placement with a pending write, because its marker writer had no nodes. A former leader would have used the nodes of its term, and so an outdated range. | A log line, then a package test. The outdated range was only read. | A standby follows the registry. |
| A deleted video got 200 in an outage of metadata. An old disk that lacked only commits without markers had reopened the shard with a lower revision, and a running gateway had cached a read with the higher one. | The random restarts, then a script with a control | See [the comparison with the storage nodes](old-catalog-disks.md). |
| A gateway that started from one member's registry was ready without the site's role. Playback waited 3 s, and got 503 without `Retry-After`. | History, seed 42, then a test on processes | It reads the role from that member first. |
| An S3 commit that the deletion of its entry had aborted got 503 instead of its true answer. | History, seed 51, once | **Open**: `s3_commit_aborted_by_delete`. `repeatAfterConflict` should repeat an aborted upload. |

**Wrong guess.** A long run of `AllFeatures` had seemed to hang. `-duration` counts only the random faults: each round of 3 minutes adds repairs, two zone outages and a restore, and the final checks read and erase every video.

## Review of checkers that were changed after they failed

| Exemption | Verdict |
| --- | --- |
| History: any `video_deleted` after an upload covers its version | **Made strict.** The event must follow the last proof of the version's existence by 10 s. With each ID's last event removed from a history, the checker reports 75 versions instead of 62. |
| History: a purge may get 409 after any delete | **Made strict.** A purged version must not get it, and one in the trash must, as the API specifies. |
| History: a delete of an absent video may be logged | **Made strict.** Only after a loss of the catalog. |
| History: a search that ends before the ID is no read | Kept. `next_after` says that the search is incomplete. |
| History: the S3 package has one playlist | Kept. [A commit that overlaps a delete](../docs/s3.md#commits) may publish what remains. |
| The stream of an undeleted video gets 200 or 503 without metadata | Kept. The video exists, so only 404 is wrong, and the test failed with it. |
| Two sites: a takedown without effect on the former primary is ignored | **Removed**, with the bug that it had hidden |
| Two sites: the files of an ID with a deny list from a deleted video are not compared | **Made strict.** A merge may hide more, but never less. |
| Two sites: a version that was never copied, or that a conflict has moved to another video, follows the current video's takedowns | Kept; without it 23 and 1 of 24 schedules fail. It [stays on the former primary](../docs/second-site.md#fail-back), so the new one cannot purge it. Deletes, withdrawals and hides are checked. |
| Two sites: the link of a conflicting version may outlast its replacement | Kept. A replacement is no takedown, and the version's bytes are checked by themselves. |
| Two sites: a purged version that the same site has stored again may play | Kept. An operator has published it. |

The search for a linearization had exceeded its limit in outages. It now treats the failed uploads that no answer names as interchangeable, which excludes no order that an answer could distinguish.

## Results

The runs shared 12 cores with other work, at load averages of 100 to 470. Fixes landed between them, so each names its commit.

| Run | Commit | Result |
| --- | --- | --- |
| 195 scripts of earlier bugs | 151 on `5ffd301f`, 44 on `0548bd14` | 194 passed, `impaired_owner` among them. `shared_stream_public_file_priority` **failed** with refused starts beside 11 other scripts; its failed mode passed on `3bc71532` with fewer beside it. Four scripts of removed features were not run. |
| The six scripts of outages at the admission limit | Three each on `3bc71532` and `3d879405` | Passed. That of the power loss does not check the first 40 s after the restart, which had a stall ratio of 42%. |
| History, seed 51, two losses of the catalog | `0548bd14` | **Failed** with the one needless 503 above, in 59,054 requests under 175 faults |
| History, seed 52, without a majority | `0548bd14` | Passed: 28,552 requests, 123 faults |
| History, seed 53, full disks | `0548bd14` | Passed: 42,106 requests, 123 faults |
| History, seed 54, without a majority and with a loss of the catalog | `3d879405` | Passed: 40,184 requests, 167 faults |
| Rolling upgrade from v0.7.0 under load, and the upgrade after a crash | `0548bd14` | Passed: 22,972 and 8,659 requests, and no stall |
| Stored data and backups of v0.2.0 and v0.4.0 to v0.7.0; `OldData` of v0.6.0 and v0.7.0 | `3bc71532`; v0.7.0's `OldData` on `0548bd14` | Passed. `OldData` of v0.4.0 fails because its playback paths get 403, as before. v0.1.0 and v0.3.0 have no archive. |

### `AllFeatures` has passed no long run

It allows 3 minutes to find and repair the damage of a whole node, while the library grows by about 2,000 versions a round. A failure ends the rounds, so **no run reached 15 minutes**. The limit and the seed, 4801, were not changed.

| Commit | Cores that it got | Rounds | Requests; faults | Late repairs | Other failures |
| --- | --- | --- | --- | --- | --- |
| `58e9c4b3` | about 2 | 2 of 2 | 74,741; 294 | 2 | 2 segments got 503 while the members lacked CPU time |
| `cec0d91d` | not measured, at a load of 270 | 3 of 3 | 110,074; 434 | 4 | The unrepaired damage caused one download's 503 in a zone's outage. One unreferenced file outlasted its limit. |
| `5ffd301f` | 2.4 to 3.7 | 2 of 5 | 81,207; 306 | 4 | 1 segment got 503 while most requests took 2 to 8 s |
| `3bc71532` | 4 to 5, of 8 with one idle | 2 of 5 | 116,519; 336 | 1, by at least 2 s | None |

No run gave a wrong answer or lost a file.

**Wrong guess:** that only the CPU time of repairs is missing. In the last run they reached 40 to 65 copies a second, and their queue was empty for the last minute of the limit.
The late copy had one flipped bit and no reader, and the scrub found it after 182 s: a pass over that node's 2,400 or more copies took about 3.4 minutes.
The scrub is paced for a pass in 30 days, so the test's fixed limit asks more of it with each round. A replacement should allow two passes of the scrub to find the damage, and 3 minutes from then on.

## Leads

- Three benchmark runs without injected damage each counted one corrupt copy, and no wrong segment. Reading the arena and the offsets of delegated reads showed no cause.
- After an old disk, only a majority of the storage nodes is asked, so a large cluster can miss a single lost write whose nodes are all down.
- The leads of [the earlier check](checking-the-growth-round.md#leads) remain, except the repeated S3 pack.
