# abandoned_announcement_keeps_premiere

**Found by** a model-run check of the clients.

**Symptom.** A deleted video stayed in the list of premieres, if the network delayed its first announcement by 6 s and that client timed out.

**Cause.** The premiere committed after both the delete and the controller had looked for it. Only the announcement's own request checked again, and it had ended.

**Fix.** The controller repeats that check for each announcement that it reads. A new leader checks every premiere once, since its predecessor may have failed between the two steps.

**Test.** `TestPremiereLoaderRemovesThePremiereOfAnAbandonedAnnouncement`. `TestAbandonedAnnouncementIsRemovedAfterFailover` failed before the second change.

**Cost.** Two reads for each announcement and, after an election, for each premiere, for at most 100 a second.

**Wrong guess.** The first attempts changed an existing premiere. The delete then fails the delayed transaction's condition.
