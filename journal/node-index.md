# Finding a lost node's videos without reading the catalog

**Problem.** Every change of a node's health scanned all 40 million records, about 40 s. A node lost during a scan waited
for the next one, and one flapping node kept scans running. A lost node holds 0.67% of the videos.

| Option | Verdict |
| --- | --- |
| One etcd key for each node and video | 480 million keys, 12 times the catalog, and a migration of existing catalogs |
| An index in the controller's memory | About 2.7 GB by calculation, and every election would need a full scan before the first repair |
| Ask the other storage nodes | A file does not name the other homes, which change with every move |
| An index in each metadata member's memory | Chosen |

Only the last was built. etcd stores each write under its revision, so a node's list is a sequence of increasing integers:
about 2 bytes an entry as varint differences, or by calculation 1 GB at 40 million records, with no pointers for the garbage
collector to follow. A scan first indexes the revisions since the previous one, from the same database snapshot that it
answers from, so the index needs no watch and cannot lag. It is not stored, so old catalogs, restores and copied replicas
need nothing. The request is the existing scan with one more header. A member of v0.4.0, an external etcd or a member that is
still building its index answers with all records, and the client filters them.

`BenchmarkCatalog`, 10 million records in 4 shards on one member (`GOMAXPROCS=4`, load average about 40), under 3,000
lookups/s, alternately:

| | Time to find 66,639 videos | Member's CPU | Lookup p99 meanwhile |
| --- | --- | --- | --- |
| Full scan | 14.7, 14.5, 25.2 s | 32, 35, 50 s | 18, 20, 81 ms |
| Index | 0.5, 0.6, 0.6 s | 1, 1, 3 s | 9, 7, 14 ms |

The CPU times include the lookups. 40 million records were not measured.

**One loop was not enough.** The periodic audit still reads everything for a minute, and an inventory can take seconds. The
controller now has three loops: one reads a node's records when its condition changes, one repeats that for all impaired
nodes while work is outstanding, and one audits. A small indexed scan also bypasses the client's limit of 4 concurrent scans.

**What the index cannot find** is the record of a file that it no longer names, since file names have no video ID. Reading
each such header would cost a seek for up to 270,000 files. They are only garbage, so they wait for a full scan, and those take
at most 2% of the time. A digest of a node's unknown files keeps the same ones from causing another.

## Other work that ran each second

| Was | Now |
| --- | --- |
| All retirements were read | Their keys sort by due time, so only the due range is read. The count for `status` takes 0.5% of the time |
| All premieres were read, with one lookup each | A change also writes a key that the leader consumes. Only premieres within 45 minutes are tracked, with at most 100 lookups a second |
| The plan was encoded for each gateway | It is encoded once |

## A cost

`BenchmarkControlPlane` uses plain etcd, without the index. Run side by side once at a load average of 60, the old controller
committed a lost node's 2,000 instantaneous copies in 8.0 s and the new one in 12.0 s; in a trace, the first copy started 2 s after
the loss. The cause was not isolated. One candidate is that two loops now each read all records there. The rebuild of 10 TB in an
hour needs 75 copies a second.
