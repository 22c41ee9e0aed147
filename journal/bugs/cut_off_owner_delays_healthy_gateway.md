# An owner that had just been cut off delayed a healthy gateway

**Found by** a model-run check of access.

**Symptom.** A forwarded request took 9 to 10 s after its owner had lost metadata or the storage nodes.

**Cause.** The owner checked its condition only before the lookup of a public file and before the read, and kept answering heartbeats.

**Fix.** It bounds that lookup by 1 s, and checks every 500 ms of a read whether over 4 homes are suspected.

**Test.** `TestOwnerDeclinesOnceItsReadFindsTheHomesSilent` in `test/cluster`, for the storage nodes.

**Cost.** One timer for each forwarded request.
