# zeroed_mdat_size_truncates_playback

**Found by** a model-run check of the media fixes.

**Symptom.** A fragmented MP4 with a zeroed `mdat` size was accepted, and played only up to that box.

**Cause.** Size 0 validly means "to the end of the file", so the box hid every later fragment. Any other size that ends at a later box did the same.

**Fix.** The bytes of an `mdat` box after its last sample are searched for a fragment header, which gets 422. A last box of size 0 stays valid.

**Test.** `TestZeroedMediaDataSizeIsRefused`, `TestLastMediaDataBoxMayHaveSizeZero`.

**Cost.** A title that already has such a part can be edited only by replacing or removing that part.

**What failed.** Nothing. Refusing size 0 would refuse valid files.
