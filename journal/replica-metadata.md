# Read replicas in the catalog

**Problem.** Nearly each of 40 million videos gets a read replica. Extra copies had a key of their own, and every scan read all those keys into
memory first, which suits a few hundred hot videos. Replicas must not double the catalog's memory or add a lookup to a start.

## Where the list lives

`BenchmarkCatalog -records 1000000 [-replicas]`, three members on a busy shared machine. Each record has 6 runs and 3 replicas, about 80 bytes.

| Option | Database | Resident memory of a member | Verdict |
| --- | --- | --- | --- |
| No replicas | 0.2 GB | 0.8-0.9 GB | |
| A key for each video (one run) | 0.5 GB | 1.4-1.6 GB | etcd's index costs by the key, not by the byte. The node index would need a second kind of entry. |
| **At the end of the record** (two runs) | 0.3 GB | 0.9-1.1 GB | Chosen. The lookup, the node index, backups and retirements cover it without new code. |
| Nowhere: placed by a hash of the version | | | Not built. A gateway would have to ask nodes whether a replica exists, placement could not follow speeds, and deletion would lack evidence. |

`Record.ReplicaSection` holds the encoded list, so a transaction that only rewrites a record, such as a rollback, cannot drop it by mistake. Markers omit it:
after a rebuild the audit finds the files unreferenced and retires them, and they are made again.

The first version made a full scan cost 14 s of CPU for each million records instead of 6, because each object set was validated by building it again.
Checked in place, it costs 11 s, measured on a busier machine.

## The runs are in the record too

The ranking needs each rendition's position and size. Reading 40 million manifests takes a seek each, so a storage node reads each one once, and the
controller stores 6 bytes for each run. A pass then reads nothing but the catalog.

The gateway could have written the runs at the upload. Stored videos need the other path anyway, and one path keeps the gate on upgraded nodes in one place.
Segments are assumed to be equal within a run. With a variable bitrate, the size of one prefix is therefore only an estimate.

Replica IDs have 32 bits instead of 64. They need to be unique only among one version's replicas on one node, and a collision deletes a cache.

## View counts

| Option | Verdict |
| --- | --- |
| A count in each record | 1,000 to 2,000 record writes a second. Sampling 1 in 8 leaves the marginal video with 3 counts a week. |
| A count-min sketch | The marginal video has about 20 views and the median one 6, so the sketch must be as wide as an exact table. A loaded count could not replace an earlier one. |
| **A table of 32-bit fingerprints** | Chosen: 8 bytes for each viewed video, and nothing for the others. |

The table has 4,096 pages of at most 8,192 entries. In a full page a new video takes over the lowest count (Space-Saving); evicting the newest instead would
keep a rising video out for good. A page is one catalog value, and is saved once 1% of its views are new. At full size that writes about 45 kB/s (calculated).

Counts decay once an hour of the leader's running time. No timestamp is stored with them, so a wrong clock cannot erase them.
