# Empty disks and empty catalogs need the operator's word

## Problem

An empty directory is a new disk or the mount point of a missing one. An empty catalog is a new cluster or a lost one. Both pairs give a node identical inputs, so each fix of
[first_start_accepts_bare_mount_point](bugs/first_start_accepts_bare_mount_point.md) and [blank_nodes_open_empty_catalog](bugs/blank_nodes_open_empty_catalog.md) added one more source of hints, and left a narrower case.

## Disks

`vodstore storage format DIR` writes a `storage.json` without an owner, and the first node that uses the directory fills it in. The command needs no credentials or name, so it fits into disk provisioning.
Directories in use already have the file. Without it a disk is `failed`.

| Hint | Decision | Reason |
| --- | --- | --- |
| `/etc/fstab` and mount units | Deleted | The missing file says the same, also in a container. |
| Mount points on each disk and on 8 peers, with two procedures and a wait during rebuilds | Deleted, about 330 lines | They mattered only for an empty directory after a loss of the catalog. v0.7.0 tolerates the missing procedures. |
| Mount point, bind root and directory ID in the catalog | Kept | With `--auto-format`, only they tell an emptied directory, which must restart, from an unmounted one. Without it, they refuse a directory that was formatted before the mount, and the original of a directory that was copied to a disk. |

The first plan was to delete all three. Two reproductions, which run with `--auto-format`, need the third.

**Cost.** After a rebuild without a backup, the catalog has no mount points until each node has started once. A node's other disks [supply them](bugs/bare_mount_point_accepted_after_rebuild.md). If all its disks are unmounted in that start, `--auto-format` accepts a bare mount point, and any node accepts a formatted directory that was left below one.

`format` deletes nothing, and has no `--force`. It accepts a directory that has only `copies`, so that fragments outlast a lost `storage.json`. It refuses a marker log, which would otherwise count for another node.

## Catalogs

| Option | Reproductions that it breaks | Remaining case |
| --- | --- | --- |
| A mandatory `catalog create` after the members start | Every script that does not use `up` | None |
| `catalog init` always creates, and a restore needs `--restore` | Those that restore | Every restore that follows the previous manual |
| A permit that is valid only in the directory that `vodstore init` wrote | Those on several machines | None, but the documented installation needs a new step |
| A permit for each member, and `--restore` (chosen) | One | See below |

`vodstore init` writes `new-catalog-NAME` for each member, and that member's first `catalog init` deletes it. Every other way to fill an empty data directory marks it as a replacement, which keeps an empty catalog closed.
The earlier record, `initialized-NAME`, was evidence of a loss, so whatever lacked it looked new. The permit is evidence of a new cluster, so whatever lacks it is closed: credentials of an earlier release, read-only ones, and a member that started empty.

A copy of the credentials from before the installation still has the permits. The restore procedure therefore passes `--restore`. A lost catalog opens only if the operator repeats the whole installation: unused credentials, `catalog init` without that flag on a majority
and with it on none that answers, and 12 formatted disks. An expiry of the permit was rejected, because it would only shorten that period, and depend on a clock.

A model-run check found that the loss of shard 0 alone still opened: another shard was in use, so blank nodes could register. Shard 0 without any node ID now counts as lost (`TestLostFirstShardStaysClosedBesideTwelveBlankNodes`).

A storage node without an ID now waits while the catalog is closed. Before, it could take another node's ID and make `restore` fail. `two_names_share_node_id.py` relied on that, so its replacement runs `catalog create` first.

## External etcd

It was removed with its probes and with the sampling that guessed whether a client's shard count was right, because such a store checks neither the count nor the age of a disk. In-process tests had used it as their store.
They now listen on a member's ports, and so run the production code for endpoints and member status. `TestMigrationFromAnExternalEtcd` restores a backup of v0.7.0 from two external shards, with an upload and a delete after the backup.
