# marker_quorum_counts_address_twice

**Found by** a model-run check of recovery.

**Symptom.** A delete was acknowledged with markers on 4 nodes, one of which had a dead node's address.

**Cause.** `WriteMarkers` named no node; see [renamed_nodes_lose_all_files](renamed_nodes_lose_all_files.md).

**Fix.** The same header.

**Test.** `TestNodeRefusesCallsForAnotherNode`.

**Cost.** None. A node of v0.6.0 ignores the header, and can count twice until it is upgraded.
