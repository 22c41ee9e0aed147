# cut_off_gateway_misses_takedown

**Found by** the recorded history's check.

**Symptom.** A gateway was cut off with 36 of 42 storage nodes. A delete got 503, but lookups and the change log showed it, while that gateway still started the video.

**Cause.** A removal was published once 5 nodes had it, whatever its range lacked.

**Fix.** It stays pending while 36 nodes of its range lack it, which is exactly when a gateway can have a quorum without it. The majority's side answers 503 for the video meanwhile.

**Test.** `TestDeleteStaysPendingOnlyWhileAGatewayMayHaveAQuorumWithoutIt`, which failed before.

**Cost.** In that state, the video's listing page and backups get 503, and its purge event and its mirror wait.

**What was rejected.** Treating a delete like a hide, which is pending from 28 missing nodes. That would delay the purge events of 0.2% of the videos during the outage of a zone, although no gateway could serve them.

## Still open

Once those nodes are drained and removed, the delete is published, still without an acknowledgement, while the cut-off gateway can serve the video until its lease ends. `TestDeleteIsInvisibleWhileRemovedNodesMayFormAQuorum` is the expected failure.

**No change can stop that gateway.** Take two runs. In the first, all members and the other nodes are dead. In the second, they run behind a partition, remove the 36 nodes, and receive a delete. The gateway and its 36 nodes receive the same messages in both, so they act alike. The manual promises that streams continue in the first run, so they continue in the second. Only the lease ends them, and [a short one](../registry-lease.md) ends all playback in every longer outage.

The majority's side can only choose its own answer during that lease:

| Choice | Its viewers | Purge event | Listing page, backups | Linearizable |
| --- | --- | --- | --- | --- |
| Refuse the delete before its commit | Keep playing | None | Succeed | Yes |
| Keep it pending | 503 | Waits for 25 hours | 503 for 25 hours | Yes |
| **Publish it, and answer 503** | 404 | Sent | Succeed | No |

**The attempt.** The second choice takes one line: `spreadRemoval` counts the leased nodes. The expected failure then passes. With 49 processes, of which 36 were killed and removed, the lookup, the listing and the backup failed 25 s after the delete, and neither the purge hook nor the change log had it. Without the line, all of those worked. A CDN and a standby would thus serve the video for 25 hours, also in the usual case that the nodes are dead and no gateway is cut off. That misses more takedowns than the bug, so it was not kept.
