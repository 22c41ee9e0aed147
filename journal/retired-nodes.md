# Retiring a storage node for good

**Problem.** A node that was removed or declared lost counted again once it returned. Its log could have the only markers of an acknowledged write, or those of a failed one, and
[the two look the same](bugs/lost_nodes_apply_failed_write.md). Each return also needed its own rules: a list of returns in the roster, and hides that reached the versions of nodes that might come back.

**Decision.** Both commands retire the node's ID. No rebuild reads its log, and `catalog salvage` lets the operator apply its writes as new ones.

## What a returned node does

| Option | Result |
| --- | --- |
| It stays unregistered, and the salvage command copies its files | Nothing can delete them, but a video that lacks 5 homes stays unreadable until the command has copied terabytes, without the controller's throttling and resumption. Not built. |
| It gets a new ID, and its log is set aside | The audit deletes files before the operator has looked. Not built. |
| It registers as `retired` | Chosen. Reads and repair work unchanged. The audit, the collector and the compaction of markers skip it until `node drain`. |

The cost is that a node which was declared lost by mistake must be drained and formatted. If fewer than 12 active nodes remain, uploads need new nodes first.

## When a node is retired

- Not at the declaration. A node that answers before the pass is read, and stays a member. So does one that only lacks a disk, whose log is discarded instead: retiring it would drain its intact disks.
- Not before the end of the pass. A restarted rebuild would otherwise tolerate 4 more unread nodes, although no pass had copied the markers that the lost nodes had shared with them.

The set only grows within one incarnation. A plain union across incarnations is wrong: a rebuild can miss a removal that no roster had yet, and make the node a member, which then stores acknowledged markers. So the rosters of
the last rebuild decide, and override a backup (`TestBackupRetiresNoNodeThatALaterRebuildHasKept`). For the same reason the logs of retiring nodes are not added to the discarded logs, which never shrink.

A retirement is written at any format level. v0.7.0 ignores the key and the roster's field, and its backups include the key, which is below `removed-node/`. An upgraded leader corrects a registration that v0.7.0 has made.
A node that v0.7.0 removed or lost is retired when it returns to a complete catalog. If it returns during a rebuild, or a backup has kept its registration, it counts as it did then, because the catalog cannot know whether it had returned before. `salvage` still lists the writes of the nodes that the last rebuild has lost.

## Salvage

It runs the rebuild's merge of versions on the returned logs alone, and turns each difference into an ordinary delete, rollback, purge, hide or adoption. It repeats the comparison for each video when it applies, so it undoes no write since the listing.

A salvaged version has no public files, because a hide of them may be on a node that has not returned. A model-run check of real processes found that the first version said nothing of that, and listed no hides. Both were added.

**What failed.** A first draft cleared a finished rebuild's takedown in `GetVideoState`. The delete during a rebuild reads that too, and so wrote no second marker; four tests of clock steps failed. Salvaged retained versions at first all got one order, and lost their sequence.

A salvaged delete at first got the present time as its order. It then superseded a lost upload that had followed it, which was never listed again after `--apply --takedowns`. A model-run check of real processes found that.
The delete now keeps its original order (`TestSalvagedDeleteKeepsALaterLostUploadListed`).
