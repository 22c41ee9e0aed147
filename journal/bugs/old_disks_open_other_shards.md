# Old disks open the shards that lack no write

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** Only the shard with the later write was refused. The others accepted uploads and deletes on a site that had been demoted.

**Cause.** Each shard compared only its own commits, and trusted its copy of the site's role.

**Fix.** A replica also compares the commit of each other shard that restarts. See [the design](../old-catalog-disks.md).

**Test.** `TestOneRefusedShardKeepsAllClosed`.

**Cost.** The shards of a restart open together, so a large one delays the others. One that lacks members or disks delays none.
