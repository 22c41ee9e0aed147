# abandoned_announcement_keeps_premiere

**Found by** a model-run check of the clients.

**Symptom.** A deleted video stayed in the list of premieres, if the network delayed its first announcement by 6 s and that client timed out.

**Cause.** The premiere committed after both the delete and the controller had looked for it. Only the announcement's own request checked again, and it had ended.

**Fix.** The controller repeats that check for each announcement that it reads.

**Test.** `TestPremiereLoaderRemovesThePremiereOfAnAbandonedAnnouncement`. `TestAbandonedAnnouncementIsRemovedAfterFailover` is the expected failure of the open case.

**Cost.** Two reads for each announcement, for at most 100 a second. A controller that fails between reading an announcement and checking it leaves the premiere until it expires.

**Wrong guess.** The first attempts changed an existing premiere. The delete then fails the delayed transaction's condition.
