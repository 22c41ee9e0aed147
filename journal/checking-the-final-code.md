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
