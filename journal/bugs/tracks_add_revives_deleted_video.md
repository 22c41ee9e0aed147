# A track edit created a deleted video again

**Found by:** A model-run black-box check of the leads of other areas.

**Symptom:** `tracks add` on a withdrawn and then deleted video created a public video from that one file, and the
undelete of the original got 409.

**Cause:** An edit with content created any absent video.

**Fix:** It gets 404 if the catalog remembers a delete of the ID. Its commit has that condition too.

**Test:** `TestTakedownsHoldOnEveryPath`.

**Cost:** A track edit that creates a video makes one more read.
