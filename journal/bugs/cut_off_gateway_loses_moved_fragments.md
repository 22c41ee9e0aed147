# cut_off_gateway_loses_moved_fragments

**Found by** the comparison of the manual with the brief, whose third promise has no exception.

**Symptom.** A gateway without metadata missed the move of one fragment. With 4 other homes down, its running stream got 503.

**Cause.** Only the catalog told where a fragment had gone, and the old file is deleted 15 s after the move. In an outage of all members, a cached record can also be older than any number of moves.

**Fix.** A read that lacks fragments and has no metadata asks all storage nodes for the version's copies. They answer from their index in memory. The gateway adds the whole ones to its placement as extra copies, and the next record replaces them. Every segment is verified as before, and a takedown still needs its own quorum, so no answer can do harm.

If a node's roster has nodes that the gateway does not know, that node reads the registry for it. The search then includes them.

One search serves all waiting versions, and a gateway sends about 500 queries a second at most.

**Rejected,** by reasoning:

| Option | Why not |
| --- | --- |
| The old home points to the new one | A repair's old home is dead, and a drained one is switched off. |
| Asking another gateway, or a storage node, for the record | In an outage of all members, nobody has a newer one. |
| Keeping old files for the 24 hours of the lease | No drain would end within a day. |

**Test.** `TestMoveLeavesAVideoReadableWithoutMetadata` failed before. `TestMovedCopiesAreFoundAlsoOnNewNodes` and `TestUnreadableVideosShareABoundedRateOfQueries` cover the search. In one run with 50 processes behind a firewall, a fragment moved to a node that had joined after the cut, and 4 other homes were paused. The first segment took 1.3 s, and a delete then stopped the stream after 2.5 s.

**Cost.** The first such read of a version waits for the search: up to 1 s for paused nodes, after an interval of 1 s, or by calculation 3.6 s at 1,800 nodes. Copies on nodes of v0.8.0 are not found.
