# Health was always critical with an external etcd

**Found by** a model-run check of operations.

**Symptom.** Health reported all metadata members down, and `catalog status` failed, while uploads and starts succeeded.

**Cause.** Both probed the unused members of `identity.json`.

**Fix.** `Catalog.ProbeMembers` probes the endpoints of `external-etcd.json`. A shard is available if one of them completes a linearizable read.

**Test.** `TestProbeOfExternalEtcdIgnoresIdentityMembers`.

**Cost.** Two calls to each endpoint for each health request.
