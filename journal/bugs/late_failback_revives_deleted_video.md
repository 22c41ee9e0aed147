# A late mirror revives a deleted video

**Found by** the model-run black-box check of the second site.

**Symptom.** After 100 days, a failback stored the video again, and a standby served it for good.

**Cause.** The record of a delete expires after 90 days, and nothing checked the age of the other site's state.

**Fix.** [The recorded base](../failback-base.md) outlasts that record, and the merge records the delete again. Where no record decides, after 70 days without news, a video that only one site knows is withdrawn with a conflict.

**Test.** `TestMirrorServesNoVideoWhoseDeleteIsForgotten`.

**Cost.** A standby's own videos from before `--take-over` are withdrawn too after such a gap, or after a rebuild if it has followed for that long.

**What failed.** A refusal would have left the standby without all other takedowns.
