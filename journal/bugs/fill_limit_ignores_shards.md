# fill_limit_ignores_shards

**Found by** the set-up of [the peak on 1,800 servers](../peak-on-machines.md#1800-servers-without-flash-passed-with-33-refusals). No release had it.

**Symptom.** The cluster built 600 read replicas a second while its storage machines were 70% idle. A goroutine dump showed 3,936 of 4,096 tasks in `applyEdit`.

**Cause.** `fb64d059` limited a fill to 64 concurrent transactions, so that takedowns do not wait behind it. That limit was shared by all 16 shards. A replica needs two transactions, of about 50 ms each on these machines.

**Fix.** The limit is 64 times the number of shards. With new controllers, the same cluster built 2,700 replicas a second. That also changed the leader's VM, from one with 23% steal time. Files of real size are limited by the disks instead.

**Test.** `TestReplicasLeaveTheCatalogToOtherWrites`, now with two shards.

**Cost.** The shards still share the limit, so a slow one can collect more than 64 transactions. The delay of takedowns during the fill was not measured.

**What failed.** Two runs on 225 servers did not reveal it. The one that had the limit built its replicas more slowly, but its VMs had more steal time too.
