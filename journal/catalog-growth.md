# Changing the catalog's members online

**Problem.** The voters of every shard were the members in `identity.json`. Another member needed a restore, which stops playback,
and more members gave no capacity. [Start-up](metadata-startup.md) was safe because the voters were a constant.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Seal the shard, and start a new Raft group from its copy | The shard is silent while the copy loads: 23 s for 2.5 million records. |
| Edit `identity.json` and restart one member at a time | Safe only if no two running members differ by more than one voter, which nothing enforces. It also needs new credentials everywhere. |
| A command that performs the steps | A crash of the command leaves a learner behind, and two commands conflict. |
| **A stored plan, and etcd's changes of one replica at a time** | Chosen. |

## Design

- **The voters belong to a shard**, and its database is their only record. Adding a member, removing one and moving a shard are the same three steps: add a learner, promote it, remove a voter.
- **The plan** is one key in shard 0. Each leader derives its next step from the plan and from the members' statuses, so there is no progress to store or recover.
- A step waits until every voter that stays has applied the previous one. That is stricter than Raft. It lets a replica refuse messages from IDs that it does not know, such as those of a cluster from before a restore.
- A learner gets its data as a restarted member does, through a probe and a verified copy.
- **An ID only advances**, from learner to voter to removed, and a name that returns gets a new one. The sum of those states orders configurations without a version number. A change that a database already reflects has no effect.
- **Start-up without a leader** is safe because exactly one majority starts, so the winner needs the vote of the newest log. An old disk could count a smaller majority.
  The members therefore take the newest configuration that any database or log has, wait for all of its voters, and write it into each database before etcd loads it.
  A running replica with an older one and no leader restarts first.
- **Clients** read the layout from one member after a failed call, and otherwise every 2 s, or 10 s while idle. It is only a hint, because a removed replica answers nothing.

## Wrong guesses

- A file beside each replica was to hold its configuration. Every crash between it and the database needed a rule, and a missing file would have made an edited `identity.json` the newest configuration. Reading the database and the log needs neither.
- etcd's limit of one learner makes a refusal depend on the other replicas. A replica whose configuration is ahead of its log would then accept an entry that the others refused. The limit is off.
- Clients first read the layout only every 10 s. A gateway that had just reported a complete change from 1 to 3 members lost the catalog when the first member was killed.
- The first assignment moved shards between old members when one was added. Moving only from the busiest to the idlest member moves just the new one's share.
- A model-run check found three failures with one cause: a member that knew only the initial configuration trusted it. `catalog init` created an empty replica of a shard that had moved away, an emptied member waited for removed ones,
  and old disks of a former majority elected a second leader. Ranking a configuration with a leader first made the wrong one win for good.
  Now `catalog init` refuses such a directory, members announce the plan to those that lack it, and only the incarnation and the steps rank. A start without a leader waits 1 s for announcements, and for each member that `identity.json` lists and the disks do not know.

## Measurements

One run of `BenchmarkCatalog -records 1000000 -phases load,steady,grow,spread -clients 4`, on 16 shared cores at a load average of 240. The latencies are those of that machine.

| Phase | Duration | Lookups | Uploads | Failed | Lookup p99 |
| --- | --- | --- | --- | --- | --- |
| No change | 15 s | 44,635 | 1,452 | 0 | 407 ms |
| 3 to 5 members | 25 s | 75,157 | 2,525 | 0 | 148 ms |
| 5 to 3 replicas | 1.4 s | 3,784 | 123 | 0 | 90 ms |

## More shards

The shard count still needs a restore. A split would have to move a video's keys between two Raft groups while its conditions, change-log numbers, removal log and the revisions in its markers all refer to one shard.
The alternative is to begin with more shards. One of 3 idle members, in one run of 12 s each:

| Shards | Cores | Memory | Descriptors | Records at the quota |
| --- | --- | --- | --- | --- |
| 1 | 0.06 | 22 MB | 40 | 26 million |
| 16 | 0.43 | 117 MB | 400 | 416 million |
| 48 | 0.64 | 323 MB | 1,177 | 1,250 million |

Every gateway also polls every shard. That is too much for a small cluster's default, which stays at one shard for each 2.5 million expected videos. A catalog can thus exceed its estimate ten times,
with members added for the memory, but a replica's restart then takes ten times as long.

The default count was measured at 120 million records in 48 shards ([control-plane](control-plane.md#120-million-records)). The ten times is computed from the quota. Two attempts to load 25 million records
into one shard, on shared cores, were stopped before they ended. One shard loaded 34,000 records a second on idle cores, and four 110,000.

### A design for online splits

Not built. A video's shard is its hash modulo the count, so doubling the count splits shard `i` into `i` and `i + n`, and moves nothing else.

1. Each voter of the parent keeps a copy that follows the parent's log, without a vote. This hides the 23 s in which a copy loads.
2. One entry of the parent's log ends its ownership of the upper half. The copies stop at that entry, and elect a leader of their own.
3. Both continue with the parent's revisions, so markers, conditions and removal cursors stay valid. Each ignores the other's keys, and deletes them in the background.
4. A client with the old count is refused, as it is today, and reads the new one from the layout.

The cost is outside the members. The count is a constant in `identity.json`, in each member's port range, in the change log's cursors and in every loop over shards, and 69 source files name it.
Step 1 also needs a replica that etcd does not have.

## What remains

- A process that starts needs one running member in its `identity.json`.
- A backup that reads from a replica fails when that is removed, as when its member stops.
- A restore begins with the members of `identity.json`, each holding every shard. The empty catalog can be spread before it.
- Old disks of a former configuration are [refused by the storage nodes](old-catalog-disks.md).
