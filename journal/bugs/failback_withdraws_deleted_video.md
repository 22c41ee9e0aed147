# failback_withdraws_deleted_video

**Found by** a model-run tester, who ran the same histories on one site and on two. It is a regression against v0.8.0.

**Symptom** A video is replaced, its old version is purged, and it is deleted, all between two runs of the mirror. After a switch there and back, an undelete restores it as withdrawn.
An upload to the promoted site inherits the withdrawal too. A withdrawn video that is published and deleted between two runs has the same result, without any purge.

**Cause** The other site keeps the purged version in its trash as withdrawn, because it has no other. That withdrawal returns, and applies to the whole trash. The mirror also never ended a restriction in the trash.

**Fix** The last entry of the trash takes the availability of the source's entry of the same video. If the source lacks its version, it stays withdrawn, and its record says that this applies to it alone.
Snapshots and uploads omit such a withdrawal. Any client's withdrawal on either site makes it an ordinary one, and a third site that still has the version applies it.

**Rejected** Ignoring the availability of an entry that the receiver has purged. A client may have withdrawn the video on that site too, so that would lose a takedown.
Copying the last deleted version would not avoid it: the takedown must precede the copy, so the withdrawal would still have to be ended afterwards.

**Test** `TestWithdrawalOfAPurgedTrashEntryAppliesToNoOtherVersion`, `TestUndeleteAfterASwitchKeepsARelease`, and the script. `TestThirdSiteWithdrawsItsCopyOfAPurgedTrashEntry` and `checkWithdrawalInTrash` of the seeded histories check that no takedown is lost.

**Cost** One more transaction for such a delete. If the source's last entry is of another video, [the withdrawal still returns](undelete_restores_older_version_after_switch.md).
