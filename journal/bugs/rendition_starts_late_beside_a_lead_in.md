# rendition_starts_late_beside_a_lead_in

**Found by** a model-run check of the media fixes.

**Symptom.** Beside a part with a lead-in of 1 s, another rendition had no picture for its first second.

**Cause.** Late video was padded only from 1.5 s.

**Fix.** That of [accepted_media_stalls](accepted_media_stalls.md).

**Test.** `TestRenditionBesideALeadInIsPadded`.

**Cost.** One more keyframe.

**What failed.** Nothing.
