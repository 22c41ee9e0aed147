# stale_announcement_removes_premiere

**Found by** a model-run check of premieres under pauses.

**Symptom.** A gateway was paused during an announcement. Another deleted the video, uploaded its ID again and announced a premiere. Both announcements got 200, and in 39 of 96 trials no premiere remained.

**Cause.** The delayed announcement replaced the later premiere, and then removed its own, because its video was deleted.

**Fix.** An announcement checks its video after it has read the stored premiere, on whose revision its commit depends. It gets 404 after a delete.

**Test.** `TestAnnouncementForADeletedVideoKeepsTheLaterPremiere`.

**Cost.** One read for each announcement.
