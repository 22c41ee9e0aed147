# late_delete_in_rebuild_ends_restriction

**Found by** reading `addTakedown`, and reproduced on the rebuild's fixture, not on processes.

**Symptom.** An ID has [an uncopied withdrawal or period](promoted_site_drops_uncopied_availability.md), and is deleted during a rebuild. The next upload plays.

**Cause.** Such a delete left the renewal of that value to the rebuild's pass. The suspected window was a commit just after the rebuild's end. The real one is wider: it opens when the pass has applied the ID.

**Fix.** The delete renews the value if the catalog has it, and is conditional on the deny list. That list may be from a backup, so it keeps its sequence, and a later marker still replaces it.

**Rejected.** Overwriting the value's order. The rebuild needs the original to see that a later upload has ended the value, so the renewal has a field of its own, which the rebuild resets.

**Test.** `TestDeleteAtTheEndOfARebuildKeepsAnUncopiedAvailability` failed for both windows. `TestDeleteAfterARestoreRevivesNoUncopiedAvailability` checks the reset.

**Cost.** One more read for a delete that finds no video during a rebuild.
