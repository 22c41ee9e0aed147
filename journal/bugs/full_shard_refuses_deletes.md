# A full shard refused deletes

**Symptom.** At its quota, etcd refuses every transaction with a put. A delete or hide has several, so a shard that uploads had filled allowed no takedown.

**Fix.** The members refuse new uploads once three quarters of the quota are in use. The other 2 GiB exceed the 1 GB that idempotency keys can take. Health is critical from then on.

**Test.** `TestShardInItsTakedownReserveRefusesOnlyNewUploads` failed before.

**Cost.** A shard holds 6 GiB of records instead of 8.

**Rejected.** A delete without puts could record neither its retirement nor its purge notice.
