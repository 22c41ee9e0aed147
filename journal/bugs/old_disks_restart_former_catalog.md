# Disks from before a change of members restart the old catalog

Fixed by [a comparison with the storage nodes](../old-catalog-disks.md).

**Found by** a model-run check of [online changes of members](../catalog-growth.md).

**Trigger.** Every voter of a former configuration starts on a disk from before the change or on an empty one, and a majority has data. Their `identity.json` lists no later member, and no later member that knows them runs.
For a catalog that grew from one member, one restored disk suffices.

**Symptom.** A later upload got 404, a deleted video downloaded, a new upload succeeded, and health was ok. Starting the later members changed nothing, and one history's writes disappeared at the next restart.

**Cause.** Nothing that these members could reach showed the change. A restore is safe because its command begins an incarnation and a rebuild, while an old disk has the current incarnation.

**Tests.** `TestDiskFromBeforeAChangeOfMembersServesNoOldCatalog`, `TestOldDiskIsRefusedBeforeAndAfterThePlanOfMembers` and `TestOldDiskOfASoleMemberIsRefusedUntilARecovery`.

| Option | Why it was not built |
| --- | --- |
| Begin an incarnation with each change | Requests get 503 during its rebuild, and a storage node learns the incarnation from the catalog at its start. |
| Members rewrite `identity.json` | The credentials may be read-only, and a machine's snapshot restores them with the disk. |
| A change waits until `identity.json` is edited | The same snapshot defeats it. |
| Gateways announce the members that they know | They forget them in a restart. |
| A leader closes its shard when it sees a newer committed configuration | It acts only once a later member runs. |

## Late and added storage nodes

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** Acknowledged uploads got 404 with health `ok`, if the nodes that knew them started 15 s late, or had been added after the snapshot.

**Cause.** The members asked only the nodes of the old registry, and ignored every answer after the majority's.

**Fix.** The earlier nodes know the revision of the registry, so a disk that lacks a node is refused. A late node's commit begins a rebuild, as does the registration of a running node whose ID the catalog has never assigned.

**Test.** `TestLateStorageNodesRevealOldDisks`, `TestDisksThatLackOnlyAnElectionOrANodeAreRefused` and `TestOrdinaryRestartOpensWithoutFourNodesAndNeedsNoRebuild`.

**Cost.** The old state is served until the first late node answers. Each member calls a node that has been down since the restart once a second. The file `commits` uses its spare 8 bytes.

## Premieres

**Symptom.** Old disks that lacked only a premiere passed the comparison for good.

**Fix.** The controller's poll also has the revision of the last changed premiere, which each node stores like that of the registry.

**Test.** `TestDisksThatLackOnlyAnElectionOrANodeAreRefused/premiere`, which failed without it.

**Cost.** One write in place on each disk for each second with a changed premiere. Such disks now need `vodstore catalog recover`.

**Still open.** A premiere of the last 2 s before all members stop reaches no node. Storing it before the response would make a premiere need most storage nodes.
For a single write in a large cluster, no fix keeps restarts available: while the nodes with that write are down, the members see exactly what they see after an ordinary restart with those nodes down.
