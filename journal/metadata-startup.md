# Rejoining a metadata member without membership changes

**Problem.** Unmodified etcd loses an acknowledged write when a member that held it returns with an
old or empty disk and forms a majority with a member that never had it.

**Starting design:** the others commit a probe; the returning member removes its old ID, joins as a
learner and is promoted. A prototype of that kept every write, but left open cases. Working through
them showed that they all come from changing the membership:

- With 5 members, two that rejoin leave 3 voters, and a commit then needs only 2 disks. Removals
  would have to be serialized, and a member that dies as a learner blocks every later rejoin, since
  etcd allows one learner.
- A crash between remove, add and promote leaves three more states to recover from, and the
  no-quorum path must know which disks are learners.
- etcd refuses membership changes until its peer connections are 5 s old, so a whole-cluster
  restart cannot take less.

**Observation.** Once the others have committed a probe that was proposed after the old process
died, a majority without this member holds every earlier commit. Its forgotten acknowledgements no
longer matter. Neither do its forgotten votes: a candidate from before the probe lacks the probe and
cannot win. So the member can keep its ID.

| Option after the probe | Result |
| --- | --- |
| Start on the own disk | Safe by the argument above and copies nothing. But the leader remembers a higher match index, and etcd panics on the first heartbeat unless leadership is transferred. The member also votes before it has caught up. Not built |
| Install a snapshot that includes the probe, with a log that starts at its index | Chosen. The member is ahead of anything the leader remembers, and is current before its first vote. One path serves intact, old, empty and damaged disks |

The same function creates the first replica (an empty database at term 1, index 1), so etcd's
bootstrap, learners and `ForceNewCluster` are never used, and the voters are a constant. A replica
that is initialized again is only a very old disk, which makes `catalog init` harmless. The cost is
a dependency on etcd's storage packages, about 60 lines in `files.go`; check them at each upgrade.

Three members with an empty catalog serve 0.59, 0.73, 0.89, 0.91 and 0.74 s after they start (a
first start, then four restarts after SIGKILL; shared 32-core machine at a load average near 70).
Most of that is one election timeout.

**What the first version missed.** After a forced recovery, a lost member may come back with a log of
a higher term than the recovered one. Beside a leader it copies and all is well, but in a restart
without a leader it ranked first and brought its own history back. Raising the term at recovery is
not enough: as the second member to start, it would keep entries that it has applied and the others
never had. Each replica now stores the incarnation that it has applied in a file, and a disk of an
older incarnation counts as empty.

A member must also count as started for the whole of a copy. Otherwise it could finish loading an
old snapshot after two others have restarted without it, and form a majority with the stale one.

**Evidence that the tests can fail.**

| Deliberate bug | Caught by |
| --- | --- |
| Do not wait for unreachable members | The model test (`seed 12 lost a commit`), and 3 of the 5 cases of `TestBadDiskLosesNoCommit`; the empty-disk rule still stops the other two |
| Ignore incarnations | `TestDiskFromBeforeForcedRecoveryIsIgnored` |

**Remaining cost.** With 3 members, one restart during another's outage blocks the catalog, even on
an intact disk. That follows from not trusting disks; 5 members avoid it.
