# expired_delete_returns_in_rebuild

**Found by** a model-run check of the core.

**Symptom.** One home missed a delete for 40 days and kept its file. After the deletion's markers had expired, a rebuild without 4 other former homes listed the video again, unreadable.

**Cause.** A rebuild required 5 files of a version without a record, and counted unread homes as files.

**Fix.** A version that is older than the markers' retention, and has at most 4 marked files, needs 8 present or unread homes. Otherwise it is ambiguous.

**Test.** `TestUnreadHomesRecoverAnOldVersionOnlyIfItMayBeReadable`.

**Cost.** An old video that has really lost more than 4 fragments can be ambiguous instead of listed as unreadable.
Four leftover files and four unread homes still yield a record, because a video that can be recovered looks the same.

**What failed.** `TestFourLeftoverFilesOfAnExpiredDeleteYieldNoRecord` is an expected failure. Its readable nodes hold the same files and markers as those of the recoverable video in the other test, so any rule that omits one omits both.

The two histories are these. In one, the video was deleted over 90 days ago while homes 1 to 4 were away, and they returned after its tombstone had expired. In the other, it was never deleted, and homes 5 to 8 have just lost their files.
Homes 9 to 12 are unread in both. The second video has 8 fragments, and must be recovered. The first has 4, so its listing serves no byte.
Only more evidence could separate them: a deletion's markers would have to stay until every home has confirmed it, which is forever for each node that never returns.
Waiting for the unread homes instead would let 4 absent nodes hold up a rebuild, or hide a video that their return makes readable.
