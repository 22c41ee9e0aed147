# Two ready metadata members could not elect a leader

**Found by** a model-run check of request histories.

**Symptom.** After a healed partition all members were ready, but the loss of the leader stopped the catalog for 4 to 16 s.

**Cause.** The connections that etcd dials have a keepalive of 30 s and no `TCP_USER_TIMEOUT`. Those between two followers carry almost nothing, so they stayed dead after the partition and swallowed the votes.

**Fix.** `installPeerDialer` replaces etcd's dialer, for which it has no option. The connections now end about 2 s into a partition, and are dialed again until it heals.

**Test.** `TestDialedPeerConnectionsEndDuringPartition`.

**Cost.** One keepalive a second on each idle connection between members.
