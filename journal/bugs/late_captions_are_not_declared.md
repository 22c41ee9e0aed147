# late_captions_are_not_declared

**Found by** a model-run check that repeated the bug reports of other projects.

**Symptom** CEA-608 captions that began after frame 2,000 of an MP4 or Matroska file, outside keyframes, were not declared.

**Cause** Only the first 2,000 frames and 4,000 keyframes were read.

**Fix** Every picture is: see [whole-track-inspection.md](../whole-track-inspection.md). Stored videos are unchanged.

**Test** `TestLastPictureIsDeclared`.
