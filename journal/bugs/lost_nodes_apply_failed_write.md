# A failed write takes effect when lost nodes return

Open. For nodes that were declared lost, no fix can also keep their acknowledged writes.

**Found by** a test of rebuilds after `declare-lost`.

**Symptom.** A delete gets 503, its markers' nodes are declared lost, and a rebuild keeps the video. The nodes return, and the next rebuild deletes it.

**Cause.** A rebuild that omits more than 4 nodes [discards no log](../final-rebuilds.md), because those may have the only markers of an acknowledged write.

**Fix.** None. Take two histories in which exactly the nodes 1 to 5 sync a delete's marker. In the first, all five responses arrive, and the delete is acknowledged. In the second, one response is lost, and the client gets 503.
In both the gateway then stops, the catalog is lost, and the five nodes are declared lost and later return. Every disk is the same in both, so a rebuild applies both deletes or neither.
Applying neither ignores an acknowledged takedown, or with an upload in place of the delete, acknowledged data. Those take precedence.

Two partial measures were considered and not implemented:

- Ignoring a marker that fewer than 5 nodes have. An acknowledged write looks the same if one lost node stays away or returns with a new disk.
- A second round of markers that records the acknowledgement. Its responses can be lost in the same way.

The argument does not cover a node that was removed after a completed drain, whose markers other nodes have received. Discarding its log was rejected by reasoning: a rebuild without a backup cannot tell it from a node that was declared lost,
and a discard at the removal would also cover the acknowledged markers that the node stores if it rejoins in the same incarnation.
A list of drained nodes in the roster would separate the two cases, but would become wrong when such a node rejoins: it may count toward a quorum before any roster lists it again, so a rebuild could discard acknowledged writes.
That needs a new step at each registration, and was not built. By reading, the case is narrow: a drain republishes the markers that the node witnesses, copies a version's markers with each fragment, and waits for those of removals.
What remains is a failed write whose only markers are on nodes that replaced unreachable ones.

**Test.** `TestRebuildWithLostNodesDecidesAFailedDelete`, an expected failure.

**Cost.** None.
