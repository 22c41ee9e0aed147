# A failback undoes the repeated withdrawal of a deleted video

**Found by** seed 32 of `TestSeededSchedulesWithFailovers`, which failed in about 7% of its runs.

**Symptom.** A deleted video was already withdrawn in the trash. After a promotion, a client withdrew it again on one site, and got an acknowledgement. The other site undeleted and released it. The failback served the video, without a conflict.
In seed 32 the mirror itself had made the first withdrawal, because the standby's version had expired on the primary before its successor was copied.

**Cause.** A takedown that changes nothing must still be recorded for the merge. Deletes, hides and the availability of a current version were. The availability of an entry of the trash was not.

**Fix.** On a site of a mirror, such a withdrawal rewrites the entry with a later order. That order also follows the one that a clock which is ahead has given the delete.

**Test.** `TestFailbackKeepsARepeatedWithdrawalOfADeletedVideo`, for both sites and with clock skew. The checker of the seeded runs had skipped the former primary's withdrawals of a deleted video, and now requires them.

**Cost.** One write, where there was none. No new format.

**What failed.** The schedule was not reproducible, so the failure looked like one of the test.
