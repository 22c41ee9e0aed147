# A salvage omits a delete

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** A lost delete was not listed once the video had a new period or upload, so the deleted version still played.

**Cause.** The delete was compared with the commit order of the current version, which both raise.

**Fix.** It is compared with the creation of the video, and applied as a `videostate.Restrict`. The earlier versions go to the trash, and a later upload becomes a new video.

**Test.** The cases of `TestSalvageKeepsTheRestrictionsOfBothHistories`, at once, with the takedowns first, and before another rebuild.

**Cost.** None.
