# A failed write takes effect when lost nodes return

Fixed by [retirement](../retired-nodes.md): no rebuild reads a lost node again, and the operator salvages its writes. The analysis below assumed that they must return by themselves.

**Found by** a test of rebuilds after `declare-lost`.

**Symptom.** A delete gets 503, its markers' nodes are declared lost, and a rebuild keeps the video. The nodes return, and the next rebuild deletes it.

**Cause.** A rebuild that omits more than 4 nodes [discards no log](../final-rebuilds.md), because those may have the only markers of an acknowledged write.

**Fix.** None. Take two histories in which exactly the nodes 1 to 5 sync a delete's marker. In the first, all five responses arrive, and the delete is acknowledged. In the second, one response is lost, and the client gets 503.
In both the gateway then stops, the catalog is lost, and the five nodes are declared lost and later return. Every disk is the same in both, so a rebuild applies both deletes or neither.
Applying neither ignores an acknowledged takedown, or with an upload in place of the delete, acknowledged data. Those take precedence.
`TestFailedAndAcknowledgedDeletesLeaveEqualLogsOnLostNodes` runs both histories, and finds the logs of all 26 nodes equal.

Three partial measures were considered and not implemented:

- Ignoring a marker that fewer than 5 nodes have. An acknowledged write looks the same if one lost node stays away or returns with a new disk.
- A second round of markers that records the acknowledgement. Its responses can be lost in the same way.
- A second round that records the failure. It needs the gateway and the nodes to survive the fault that caused the 503.

## Nodes that were removed after a drain

The argument does not cover these, and this case is fixed for all markers that witnesses hold.

**Cause.** Further nodes replace unreachable witnesses, so any node may have the markers of any video. A drain republished only the ranges that it changed, and no rebuild awaits a removed node.
A failed delete whose markers were on 4 such nodes was omitted by one rebuild, and would count once they returned. An *acknowledged* delete on 5 such nodes was lost in the same way, which the earlier analysis had missed.

**Fix.** When a node leaves the ring, the controller republishes the catalog's markers to all witnesses, and the drain waits for that. The first rebuild then applies the write.

**What failed.** Discarding a removed node's log was rejected by reasoning. A rebuild without a backup cannot tell it from a node that was declared lost, and it may rejoin and store acknowledged markers. That would also not have saved the acknowledged delete.

Witnesses that are down, and first uploads, are the subject of [drain_discards_fallback_markers](drain_discards_fallback_markers.md).

**Test.** `TestDrainPreservesADeleteWhoseMarkersAreOnFallbackNodes`. For lost nodes, `TestRebuildWithLostNodesDecidesAFailedDelete`.

**Cost.** The start of a drain sends as many markers as an election.

## Nodes that v0.7.0 declared lost

**Open.** Its rosters still list them, like any node that was down during a rebuild. If they return after the catalog's loss, nothing tells them from members whose acknowledged writes must count.
`TestNodesThatV070DeclaredLostApplyNoFailedDelete` shows it with rosters in that form. No fix was tried.
