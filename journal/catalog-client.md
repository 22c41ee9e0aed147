# The catalog client: hedged reads, no watches, retries by identity

**Problem.** A stream start has 2 s, also while a metadata member is paused or its leader dies.
etcd's client sends calls round-robin, so a third of them would wait on a paused member until a
keepalive expires, 10 s at best. Its watches and lease streams stay on one member and go silent with it.

**Reads.** One gRPC connection for each member. A read goes to the member that last answered first,
and to one more after each hedge delay or error. With hedging disabled, `TestPartitions` and
`TestOneFailedMemberFailsNoCall` fail with calls that time out after 10 s. With it no call fails,
and the slowest read through two pauses, two kills and a shutdown took 0.40 to 0.76 s in 10 runs
(shared machine, load average 50 to 400).

The delay was first a constant 30 ms. That triples the load exactly when all members are slow, so it
is now 4 times the recent mean latency, between 10 and 200 ms. The upper part is a precaution: no
collapse was observed with the constant. For the lower limit see [catalog-scans.md](catalog-scans.md).

**Election timeout.** etcd's 1 s gives 1 to 2 s for one round, which is the whole budget. 400 ms
leaves room for a second round after a split vote. Lower values were not tried, since a slow fsync
delays the leader's heartbeats.

**Writes** are never hedged or repeated blindly. Each is a loop of read, decide, compare-and-swap,
with 1 s for the first attempt, because a proposal that was forwarded to a dead leader is lost
without an error. The read shows whether an earlier attempt succeeded:

- A commit finds its retained intent. The record alone would not tell, as it may be overwritten already.
- A delete retires only the versions of its first read. The obvious loop, which deletes whatever is
  current, takes effect twice when an upload lands between a lost response and the retry.

**The registry is polled**, one key every 200 ms, instead of watched. 70 gateways cost 350 reads/s,
and there is no handling of compaction, silent members or revisions that go back after a restore.

**Node IDs** come from the version of a key that each registration overwrites. A compare-and-swap
counter would make 1,800 nodes that start together retry against each other.

**Drain and commit are in different shards**, so a commit cannot check the node's mode atomically.
The intent names every node before the first byte is written, and a drain waits for open intents.

**Backups are logical**, not etcd snapshots, so the same mechanism changes the shard count and the
members. Intents are left out: one that is pending in the backup may have committed afterwards, and
expiring it would delete the fragments of an acknowledged upload.
