# promoted_site_drops_uncopied_availability

**Found by** a model-run check of failovers.

**Symptom.** A standby has a video's embargo or withdrawal but not its bytes, and is promoted. The video plays there after a restore from an earlier export, if it has public files or a restriction,
or after a delete and an upload. A plain upload inherits the takedown.

**Cause.** Only an upload read that availability. The restrictions of the ID omitted it, a restore read the inherited period only after a restored delete, and any delete ended it.

**Fix.** The restrictions include it, and a restore reads them for every ID without a video. A delete that finds no video renews it for the retention of the trash, in the same transaction.

**Test.** `TestPromotedSiteKeepsTheWithdrawalOfAnUncopiedVideo`, `TestRestrictionsOfAPromotedSiteHaveTheWithdrawalOfAnUncopiedVideo`, and the script of this name.

**Cost.** One more read for a recorded delete of an absent video.

**Rejected.** Letting no delete end it: it would return after an upload, a publish and a delete. A delete without a trash still ends it, as for any video.

## A delete during a rebuild

That delete cannot renew the value, because the catalog may lack the deny list. The rebuild now gives it the order of the last delete, unless a version or an erasure has followed it.
Each rebuild derives this from the markers again. The value keeps its expiry. `TestDeleteDuringARebuildKeepsAnUncopiedAvailability` failed without the fix.
A delete [after the pass](late_delete_in_rebuild_ends_restriction.md) needed another.
