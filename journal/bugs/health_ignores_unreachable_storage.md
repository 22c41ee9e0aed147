# health_ignores_unreachable_storage

**Found by** a model-run check of operations.

**Symptom.** A gateway that could not reach 5 of 12 storage nodes failed every download, and reported `ok`.

**Cause.** It relayed only the controller's view.

**Fix.** It adds a condition for the storage nodes that answer the leader but neither its connection nor its probe, which is critical from 4 nodes.

**Test.** `TestHealthNamesStorageNodesThatOnlyTheLeaderReaches`.

**Cost.** While a storage node is disconnected, a request for health makes one more call to the leader, and probes for up to 1 s.

The first version omitted nodes that had been disconnected for under 4 s, and failed the reproduction: a gateway finds an idle connection broken only when it uses it.
