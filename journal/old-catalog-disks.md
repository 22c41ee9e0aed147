# A restarted catalog asks the storage nodes

**Problem.** If every voter of a shard restarts on an old disk, no member can tell. That was the cause of [old_disks_restart_former_catalog](bugs/old_disks_restart_former_catalog.md).
It needs no change of members: a sole member that is restored from a machine's snapshot has the same effect.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Storage nodes keep only the plan of members | It leaves the sole member without a change. |
| Members start no replica before the storage nodes have answered | The list of nodes and the revision are in the database and its log, and only a running replica has both. A script that waits for the members before it starts the storage nodes would hang. |
| A key in the shard closes it, and the controller opens it | A restart would need a controller, and the old catalog's controller would act. |
| The catalog opens, and a storage node closes it later | Lookups get 404 until then. |
| An old catalog rebuilds itself | The later members may be serving behind a partition. |
| The revision in each marker | A node would have to read its whole log at each start. |
| **A file with each shard's last commit, and a replica that refuses clients until it is confirmed** | Chosen. |

## Design

- A storage node writes the incarnation and revision of each write to `commits`, in the operation that syncs the marker. That is one more synchronous write in place, of 32 bytes for each shard.
- A plan of members takes no step until most storage nodes have stored its revision in the same file.
- After a restart of all voters, the shard elects a leader and refuses clients. Its revision cannot advance meanwhile, because the catalog has no leases.
  It opens once a majority of the active storage nodes has answered, none knows a later commit, and each planned member that is not yet a voter answers. The last covers a disk from between two steps.
- Each replica compares itself, and a follower also waits for a confirmed voter. Only a copy from a confirmed shard needs no comparison.
- Before a replica starts from its own disk, it makes the running voters unconfirmed too. One of them may lag, and would win the election against old disks.
- The comparison includes the other shards that restart, by the commit in their status, and the controller's fence.
- Each poll of the controller has the revision of the registry, which the node stores as a commit. So a disk that lacks a node, a drain or a rebuild is refused.
- A node that has not answered is asked until it does, also after further restarts. By then the revisions have been used again, so the node reports the age of each commit, on its own clock.
  A commit that arrived before the comparison, and exceeds the revision of then, is of a lost history. The member begins a rebuild, because no disk has the writes of both histories.
- The members call the nodes, which answer before they have indexed their disks. A starting node also calls the members, because its address may have changed.
- A node of v0.7.0 counts as having answered, so no format level is needed.
- An old history has held an election, so its term may be the highest. A file marks an unconfirmed replica, and has the end of the newest log before that election.
  The replica counts as empty beside a later configuration. Beside a voter with a later log it stops, and starts empty if the majority needs it, unless its own log has a write since.
  That voter may only have been confirmed first, in the same history. Nothing tells the two apart, so the rule is made harmless instead: it discards no write, and needs no operator.
- A closed, restoring or never used shard skips the comparison. Its rebuild reads every marker anyway.

**Why a majority.** All but 4 nodes would be exact for every write, but 1,800 servers rarely return with only 4 missing. A majority is exact for the plan, and in a cluster of 12 nodes for each write on 6 of them, where 8 is the usual least.
In a large cluster, a disk that lacks exactly one write passes until one of that write's nodes answers.

## Costs

- A shard whose majority restarts stays closed while half of the storage nodes are down. `vodstore catalog recover` ends that wait, and a rebuild follows.
- While a storage node is down, a restart takes 0.5 s longer, in which the replica waits for a slow answer.
- If the replicas that count as empty leave no majority, the later members also need `vodstore catalog recover`.

## Wrong guesses

- The first draft let every shard open once shard 0 was closed. A forced recovery closes the shards one at a time, so another could have served old records in between.
- A replica that waits was first to be unready. The installation tests start the storage nodes only after `vodstore catalog status` succeeds, as an operator's script may.
- The first version took a disk that lacks only commits without markers, such as premieres and moves, for harmless. A model-run check showed that the shard then uses their revisions again, in the same incarnation.
  A gateway's earlier read then outranked a later delete, and was served in the next outage (`test/repro/old_disk_lowers_revision.py`). Gateways now trust no revision across such a restart:
  - A storage node vouches for no read from over a second before the video's last write arrived. A restart of all members takes at least that second.
  - The cursor in the log of removals is the revision and checksum of its last entry, and each poll requires that entry.

- Late reports were first to be compared with the present revision. The controller's heartbeats raise that of shard 0 twice a second, so it soon passes any lost commit.
- Only refused disks, and those of the same term, first gave way to a later log. Old disks that waited for the storage nodes then led a present one, which diverged or panicked.
- The poll was first to carry a registration's `Revision`. That is a time, and no revision of the shard.

## What remains

A disk that lacks only moves, or premieres of the last 2 s, loses them unnoticed, as a restore does (`DisksThatLackOnlyAPremiereOfTheLastSecond` is the expected failure). The audit repairs the moves, since [no file is deleted on the word of an intent](verified-deletion.md).
Recording every commit would need a write on each storage node for each heartbeat of the controller.
