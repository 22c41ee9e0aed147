# One inverted bit in one metadata member destroyed later uploads

**Found by** a model-run check of the code's assumptions.

**Symptom.** After one bit of a record's `mod_revision` was inverted in one of three databases, the controller deleted the files of up to 59 of 60 later uploads. Health was `ok`.

**Cause.** Raft replicates a transaction, and each member evaluates its conditions on its own database. Neither etcd nor bbolt has a checksum there. The damaged member took the other branch,
so its revisions differed from then on. Later commits then held on one side only, and the other side expired their intents.

**Fix.** Raft tolerates a member that stops, so damage now stops the replica before it has an effect (`internal/metadata/etcdadapter`).

- `checkedBackend` lies between etcd's key-value store and bbolt. It keeps a hash of each entry in memory, from the moment of the write, and verifies each read: lookups, conditions and compactions.
  Scans also verify that no entry is missing. After a mismatch the replica withholds every response, including those in progress.
- Each commit stores the sum of those hashes. A database is verified against it before etcd loads it: from the member's own disk, as a copy, or as a Raft snapshot. A scrub repeats that while the replica runs.
  `pages.go` reads the pages for this, because bbolt's own check panics in another goroutine, and does not end on a cycle.
- A damaged replica counts as an empty disk, and goes through the start-up procedure again in the same process. Health names the member.
- The members compare their sums every 2 s, and one that differs from a majority counts as damaged. That covers damage from before the upgrade.

**Test.** `test/metadata/damage_test.go` damages a value, a key, a revision and a page: on the leader, on two of five members, on the member that starts first, and on a majority.
`etcdadapter/damage_test.go` applies random inverted bits and zeroed, stale and misdirected pages to open and closed databases.

**Cost.** 24 bytes of memory for each entry, a hash and a copy for each read, two more passes over a copied database, and about 0.5% of a core for each shard's scrub. The adapter uses unexported fields of etcd and bbolt,
which `version_test.go` pins. A shard without an intact majority, such as that of a sole damaged member, stays closed until a forced recovery or a restore.

**Rejected.** etcd's own hash checks find damage only afterwards, and block writes meanwhile. A checksum inside each value covers neither revisions nor absent keys. Votes in the client would double each read,
and leave older gateways unprotected.

**Wrong guesses.** A stale root page gave an earlier database with a valid checksum, which the random test found. A database must now also have applied a known index.

**Limits.** A cycle of pages, or an invalid page that a commit touches, ends the running process, which is then an ordinary crash. Damage from before the upgrade is served until the first comparison.
The scrub reads through the page cache, so it finds damage below a cached page only after that page's eviction.
