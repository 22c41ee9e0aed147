# A model-based test of recovery

## Problem

Two releases in a row fixed a list of recovery faults, and each time another list of the same kind followed. Each fault needs four to eight particular
events in order, such as a backup, a rollback, an expiry and 12 late nodes. The multi-process tests restore once in three minutes, with all nodes up.

## Options

| Option | Outcome |
| --- | --- |
| More multi-process runs | 15 to 60 s and 30 processes for a schedule, and no clock of a node's own. |
| Call the recovery pass directly with generated markers | Such a test existed and passed. The faults were in when the pass runs, and in what the collector and the gateways do meanwhile. |
| Whole nodes in `testing/synctest` | Fragment reads use raw sockets, on which simulated time does not advance. |
| **The whole controller, the catalog client, the marker store and the takedown code in `testing/synctest`** | Chosen. Only fragment files, Raft and sockets are replaced. |

The store is etcd's own `mvcc` and `txn` packages behind a gRPC interceptor, so there is no imitation of its transactions to get wrong. A member that missed commits is a
replay of a prefix of the writes. A schedule lasts 1 to 3 simulated minutes, and costs about 1 CPU second; the controller's polls are the largest part.

The reference model was written from the guarantees before the new recovery existed. It keeps a set of possible states for each video, because a write that fails may take effect,
and a loss of the catalog may undo it even after it was seen. To catch code that bypasses its node's clock, some schedules make `time.Now` the wrong clock and shift all nodes' clocks instead.

## What it found

With v0.5.0's recovery, 75 of 100 random schedules failed, and so did 12 schedules that were written from the descriptions of its known faults.
The new recovery passed those 12 at once. Random schedules then found these faults in it:

| Fault | Effect |
| --- | --- |
| A delete whose marker reached too few nodes did not purge the retained versions | Their streams continued |
| No tombstone for a deleted version of which no read node had a marked copy | Files on late nodes, and read replicas, stayed for good |
| A delete during a rebuild, and then a second loss | Its files stayed. A variation with a fast gateway, written after reading the code, revived the video |
| The pass used a node list that was 200 ms old when the operator declared nodes lost | It completed with 0 nodes, and revived a video |
| Empty new nodes counted as read | 404 for every video |
| A new node that joined a rebuild first took a late node's ID (suggested by the previous fault) | That node could never start |
| A gateway died between a delete's commit and its marker, and the ID was uploaded again | The deleted version returned as a retained one |
| An expiry was marked only on the homes that were up | The version returned with fewer than 8 fragments |
| A backup in which most nodes had since been removed | Their drains could not finish, so deletion stayed suspended |
| A gateway died between a rollback's commit and its marker, and the replaced version expired (a variation of a failing schedule) | The expiry was taken for a delete of the video |

Writing the forced recovery's step showed a fault that the simulation cannot reach: real shards answered from the stale disk before the new incarnation
began. `TestNoShardAnswersAsCompleteDuringAForcedRecovery` failed 3 of 3 times before its fix.

## Mutants

Twelve mutants bring back v0.5.0's faults, or their nearest counterparts: the new design never applies a late node, so that fault became "the earlier change of public files wins".
In CI each must fail a saved schedule. Random schedules, of which the unchanged code passed the first 500, found ten within 41 seeds. A write that is acknowledged without markers needed 440, and
a path from a fast gateway 429, so CI's 200 would miss those two. A missing audit after the suspension only delays a deletion by a minute, and only its saved schedule detects that.

## Mistakes in the test

- Every upload had public files, so its markers always went to witnesses too. The most common path, markers on the homes only, was not tested until two mutants survived.
- The first run of the mutants against random schedules "found" all 13, but five showed the same violation, and the unchanged code failed some seeds too. That test now runs the unchanged code first.
- Four checks were stricter than the guarantees, and were narrowed after they failed:
  - A gateway that missed a takedown in the last second before the catalog was lost cannot learn of it until the rebuild ends.
  - A copy may be retired in favour of a verified one whose disk is then wiped during the grace period.
  - Only the target of a move has its marker, so while that node is late the record names the former home.
  - A removed node's wrong clock is no longer reported.
- The simulated operator was wrong twice: it drained the whole fleet before the new nodes had registered, and did not remove the nodes that an old backup brought back.
- Its purge omitted a call that the API makes, and the model let a conversion copy public files that the origin had only before an interrupted change.

## A second reading of the narrowed checks

| Check | Judgement |
| --- | --- |
| Missed takedown | Too loose: it excused any takedown before the loss. It now excuses those of the last poll interval. |
| Wiped disk | Too loose: after one wipe, any version could lose a fragment, or name an absent home, for the rest of the schedule. Now only a fragment that the wiped disk held can. |
| Former home while the move's target is late | Warranted. No other node knows of the move, and the final comparison is exact. |
| A removed node's clock | Warranted. |

The product passed both stricter checks. `TestRebuildReferencesNoCopyThatMayBeDeleted` had lost its cases for an open intent, a concurrent retirement and resumed deletion along with the
function that they called. The hazards remain, so it has all three again.

Read replicas were compared with the records only at the end, after repair had hidden any mistake. The test now also reports the deletion of any file that a record names, and a record that names a
copy of another version.

[late-markers](late-markers.md) has what it found with paused gateways, and the schedules that still fail.
