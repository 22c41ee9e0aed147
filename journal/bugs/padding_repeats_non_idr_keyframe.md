# padding_repeats_non_idr_keyframe

**Found by** a model-run check of the clients and media formats.

**Symptom.** H.264 with open GOPs that ended before its audio gave a fatal decode error in Chromium.

**Cause.** Padding repeated the last sync sample. Copies of a picture other than an IDR picture are no valid stream.

**Fix.** The end repeats the last IDR picture, and the start is padded only if it is one. Otherwise a warning gives the command that pads the file.

**Test.** `TestPaddingRepeatsOnlyIDRPictures`.

**Cost.** With open GOPs, the repeated picture may be the first of the video.

**What failed.** Nothing.
