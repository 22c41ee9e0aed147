# expired_delete_returns_in_rebuild

Fixed. The last section has the part for nodes that are not registered while they are away.

**Found by** a model-run check of the core.

**Symptom.** One home missed a delete for 40 days and kept its file. After the deletion's markers had expired, a rebuild without 4 other former homes listed the video again, unreadable.

**Cause.** A rebuild required 5 files of a version without a record, and counted unread homes as files. The files were left because their tombstone had expired while their nodes were away.

**Fix.** A version that is older than the markers' retention, and has at most 4 marked files, needs 8 present or unread homes. Otherwise it is ambiguous.
Tombstones and deletions expire by the time of the oldest complete audit of any registered storage node with all its disks, instead of the present time. Each shard stores these times for the next leader.
A node that returns therefore loses its leftover files, and until then the deletion's markers are renewed.

**Test.** `TestUnreadHomesRecoverAnOldVersionOnlyIfItMayBeReadable`, `TestDeleteExpiresOnlyAfterTheAuditOfAbsentNodes`, `TestAuditsOfAnEarlierLeaderCountForTheExpiryOfADelete`.

**Cost.** An old video that has really lost more than 4 fragments can be ambiguous instead of listed as unreadable.
While a registered node is down or has an unavailable disk, the catalog keeps up to three keys for each deleted version.
A node that was removed, or that a rebuild without a backup has not seen, delays no expiry. Four leftover files on such nodes and four unread homes still yield a record, because a video that can be recovered looks the same.

**What failed.** `TestFourLeftoverFilesOfAnExpiredDeleteYieldNoRecord` is an expected failure. Its readable nodes hold the same files and markers as those of the recoverable video in the other test, so any rule that omits one omits both.
Requiring 9 homes passed that test, and omitted the recoverable video of `TestUnreadHomesRecoverAnOldVersionOnlyIfItMayBeReadable`.

The two histories are these. In one, the video was deleted over 90 days ago while homes 1 to 4 were away, and they returned after its tombstone had expired. In the other, it was never deleted, and homes 5 to 8 have just lost their files.
Homes 9 to 12 are unread in both. The second video has 8 fragments, and must be recovered. The first has 4, so its listing serves no byte.
Only more evidence could separate them: a deletion's markers would have to stay until every home has confirmed it, which is forever for each removed node.
Waiting for the unread homes instead would let 4 absent nodes hold up a rebuild, or hide a video that their return makes readable.

## Nodes that are not registered

A removed node is now [retired](../retired-nodes.md), so no rebuild reads the markers beside its leftover files (`TestLeftoverFilesOnRemovedNodesYieldNoRecord`).
A node that a rebuild without a backup has not seen delays the expiry like a registered one, until it returns or is removed, and the status names it (`TestNodeThatMissedARebuildDelaysTheExpiryOfDeletes`).
These replace the expected failure, which had left the record's markers on nodes without a file. Those expire before the markers of the delete.
