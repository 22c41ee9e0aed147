# A failback loses takedowns if the sites' clocks differ

Fixed.

**Found by** model-run histories of two sites: 1 of 600 with 40 s of skew. With skews from 3 s to 3 hours, 4 of 600 lost a takedown.

**Cause.** The merge compared orders of different clocks in three places.

| History | Wrong result | Fix |
| --- | --- | --- |
| The former primary is promoted again before its merge. | The other site's writes were compared with a time of this site's clock, so a withdrawal counted as mirrored. | The checkpoint has a time of each clock, and each site's orders are compared with its own. |
| The promoted site deletes an ID of which the former primary has a new video. | That video played if its creation had the higher time. | The delete stands, and its order is raised to cover the video, which goes to the trash with a conflict. |
| The promoted site deletes and undeletes a video that the former primary deletes. | The delete was dropped without a report if it had the lower time. | A delete that may be unmirrored applies. |

A fenced primary also measured its lease from a time of the other clock. The mirror now converts that.

[A recorded base](../failback-base.md) has since replaced these comparisons.

**Tests.** `TestFailbackKeepsTakedownsWithClockSkew`, `TestSeededHistoriesWithClockSkew`, `TestLeaseOfAFormerPrimaryDoesNotDependOnTheOtherClock`.
