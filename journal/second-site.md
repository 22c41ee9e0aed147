# The second site

## Problem

A fire destroyed the only copy, and an export takes days to restore. A video that was downloaded and uploaded to a second cluster lost its links, its streams and its public files.

## The name of a copy

Stream tokens and MP4 links name the version of the files, so the standby must understand the primary's names.

| Option | Result |
| --- | --- |
| The same version on both sites | A version is never reused. After an aborted copy, its retirement would delete the files of the next attempt, and after a purge every gateway refuses it for good. |
| A new version, and an alias in the record | Every gateway that relays a request would need a lookup to resolve it, which is the load that stream owners avoid. |
| **A sibling: the same first 10 bytes, and 6 random ones** | Chosen. The lookup of a version becomes a prefix read, with no further operation or field. It works in both directions, and through any number of failovers. |

`Origin`, which conversions left behind, keeps the public version. Playback paths carry creation times, which the record copies. The stored objects and the manifest are transferred, because another release might remux to other bytes.

## States, not operations

The change log only names IDs. The mirror reads a snapshot of each, and `videostate.Mirror` makes one step toward it in each transaction: purges, the delete, restrictions, and then the version.
Retries, a comparison and a failback are then the same code.

A snapshot can arrive late, and would undo a takedown. Three designs against that:

| Option | Result |
| --- | --- |
| Compare-and-swap on the standby's state | A snapshot that changes nothing leaves no trace, so an older one still applies after it. |
| The source's revision in a key of each video | Doubles the keys, and would need markers. |
| **That key for 10 minutes, and a ticket that lasts 5** | Chosen. The standby issues the ticket before the snapshot is read. The key expires like a receipt, so it needs no collector. |

A transfer may take hours, so its snapshot follows its objects.

## The role

It must survive a rebuild, or a rebuilt standby would accept writes and serve without a lease. It is stored in the deny list of a reserved ID, which already has ordered markers, backups and pending writes.
Each shard has a copy on which writes are conditional, so a promotion is a fence and costs a write no read.

## The lease

A standby cannot tell a dead primary from a cut link. With a lease of seconds it would stop just when it is needed; without one it could miss a takedown for ever. An hour leaves time to promote it.
The lease advances only when the settings of all changed videos are applied. One video that keeps failing therefore ends it, which is deliberate.

## Failback

The former primary's log may be gone, so the merge compares states with [a recorded base](failback-base.md).
Copying only from the new primary was rejected: it would undo the old one's last deletes and hides.

## What the schedules found

The real mirror runs between two catalogs in virtual time, with lost, repeated and late requests, killed processes, and two promotions behind a partition. The schedules found:

- A delete on the new primary spared a video that the former one had replaced later.
- A merge request that arrived 20 s late repeated a withdrawal which a client had ended.
- An undelete served a purged version until the next transaction.
- A conflict was reported only in a response, which could be lost. It is now in the change log.
- A hide on the new primary that found the file hidden left no trace, so the merge applied an earlier publish of the former one. Such takedowns are now committed once after a promotion.

An independent test found that a delete or purge on the former primary was lost if an upload had followed it and the new primary had changed a setting. Real clusters found one more: a mirrored delete did not store its order, so the video counted as erased.
Of 20 schedules, 5 fail without the order of snapshots, 16 without the fence, and 19 if `--wait-mirrored` ignores pending videos.

## Restrictions after the selection of a version

One schedule failed intermittently: a failback had undone a purge. It did not repeat in 55 runs, because clients and faults drew from one random source in the order of the goroutines.
Sequential histories of one video are deterministic and 25 times cheaper. With a stricter checker, 35 of 2,000 failed, and the unchanged schedules failed for 8 of 400 seeds.

`Merge` applied the former primary's restrictions in only some of its cases. It now selects a version, and then applies them to whichever that is.

| History | Wrong result |
| --- | --- |
| The former primary purged a version, to which the new one rolled back. A purge has no commit order, so it counted as no write. | The version played. |
| It withdrew a version that the new one replaced and purged. | The replacement played. |
| It hid a file or purged a version of a video that the new one deleted. | An undelete published them. |
| It was fenced, and promoted again before its merge. | Its unmirrored writes counted as mirrored, so the failback undid them. |

A primary that was down for a week expires versions as it starts, so a removal records whether it was an expiry. After a purge, the merge withdraws the video, keeps its bytes and reports a conflict.

A takedown that changes nothing left no trace on the former primary, so a publish on the new one won. Recording all of them would turn a nightly job that repeats every period into a write for each video.
Recording them only while a checkpoint was over 5 s old left [a window](bugs/failback_ignores_repeated_takedown.md), so both sites now pay that cost.

Hides, purges and restrictions of the availability now reach the trash too, so that an undelete does not end them.

## Reproducible schedules

The faults still depended on the order of goroutines, so [a real bug](bugs/failback_undoes_repeated_withdrawal_in_trash.md) failed one seed in 14 of 180 runs. A comparison of the traces of repeated runs showed five sources:

| Source | Replacement |
| --- | --- |
| One random source for all requests of a site | Each draw is a hash of the seed, the virtual time, the process and the request. |
| The jitter of retries in the client, the catalog and the mirror | `wait.WithJitter` gives them the same hash. |
| Random versions, which order the keys | Seeded ones |
| Concurrent snapshots of one request, which order the change log | They start 1 ns apart. |
| Concurrent transfers that compete for a pool | Each starts after a seeded delay. |

`-traces` prints the steps of passing schedules too. Only the order of lines with equal times may differ between two runs.

## Found on real processes

- One paused gateway delayed takedowns by the client's idle timeout: 30 s for the source's, and over 100 s for the target's. A shorter timeout would cancel slow requests for ever under load, so the calls probe `/healthz` instead. With one gateway of each site paused, a takedown took 4.3 s.
- An S3 delete on the promoted site found no object and succeeded, while the video played. It is now refused.

139 kills during the drains of five disks lost nothing, even after those disks and the catalog were destroyed.

## The first copy of small videos

The target of 500 a second is missed where both clusters share one machine, because each copy is an ordinary upload. Videos of 16 KiB, 16 storage nodes on each site, 16 busy cores, two runs:

| | Rate | CPU for each video |
| --- | --- | --- |
| Uploads to the primary | 197 and 199/s | 35 and 32 ms |
| First copy, in 88 and 90 MiB | 131 and 223/s | 41 and 30 ms on the standby, 9 and 5 ms on the primary |

Of the standby's 30 ms, storage nodes take 16, which is mostly the creation and the syncs of 12 files; the gateway takes 8 and the catalog 5. The profiles are flat.
500 a second therefore needs about 17 idle cores. In virtual time, where CPU is free, one process copied 669 a second with 80 ms to each site.
A snapshot without a takedown, of a video that the standby lacks, now needs no guard, which saves one of four transactions. The gain is below the noise: on 4 cores of a busy host, alternately, 50, 81 and 59 a second without it and 56, 68 and 63 with it. A second profile at 100 a second had 24 ms on the storage nodes, 12 on the catalogs and 12 on the standby's gateway.
