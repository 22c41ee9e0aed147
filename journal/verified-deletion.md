# Deleting a copy only in favour of a verified one

## Problem

Back up the catalog, corrupt one block of the same segment on five nodes in turn, let each be repaired while its node is down, and restore.
The restored records name the five corrupt files, and the five repaired files are unreferenced. `7cb0049` confirmed that each home
*existed*, retired the repaired files, and lost 4 of 5 videos.

## Audit of every deletion

| Deletion | In favour of | Finding |
| --- | --- | --- |
| An unreferenced copy of a known version | Its fragment's home | Checked presence only. It now verifies every block, and a corrupt home is repaired from the unreferenced copy |
| An extra copy, when demand falls or its node drains | Its fragment's home | Checked nothing. It now verifies the home in the same way |
| The old home of a move or repair | The new home | Correct: the target verifies every block before it writes it, and fsyncs before the commit |
| The earlier file of a key that is written again | The new file | Correct, for the same reason |
| A replaced version at its expiry | No other copy | After a restore, it may be the target of a rollback that the backup lacks. Expiry now waits while deletion is suspended |
| The copy of an aborted intent | Its fragment's home | Checked nothing, although an [old disk](old-catalog-disks.md) has the intents of committed moves. It now verifies the home, unless the copy is absent |
| An expired upload | No other copy | An old disk has the intents of committed uploads. The expiry now waits while over 4 of the upload's nodes are absent |
| A deleted version, an aborted upload, a file with a tombstone, a `.tmp` file | No other copy | Correct: each needs positive evidence |

## Deletions that fail

The collector skips a node that is down, and relies on the audit at its return. That audit could still see the retirement, and count the file as accounted for.
It also remembered a file with a tombstone as an unknown file, so after a failed deletion the same file caused no further scan. Either way the file stayed until
the periodic audit. A file whose deletion is due now keeps its node's audit open until an inventory lacks it.

## Cost

A node that returns after its repair costs one more read of each repaired copy, an eighth of what the repair read. The extra copies of one
fragment share a verification, whose result is reused for 10 s. An extra copy whose home is down stays until the home returns or is repaired.

Verifying in the garbage collector, just before the unlink, would cover every path in one function. It was not built: it reads each moved copy
a second time, and one slow verification would delay all deletions of its shard.
