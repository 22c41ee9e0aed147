# iframe_bandwidth_is_below_peak

**Found by** the black-box check from public bug reports.

**Symptom** The I-frame playlist of a still picture declared 85,837 bit/s, and its peak was 337,952.

**Cause** The manifest does not store the sizes of keyframes, so a quarter of the variant's bitrate was declared.

**Fix** The I-frame playlist and the DASH trick-mode set declare the bitrate of their variant, which bounds that of its keyframes. This applies to stored videos too.

**Test** `TestIFrameBandwidthCoversSegmentsOfOneKeyframe`.

**Cost** For moving pictures the value is several times the peak, so a player may select pictures of a lower rendition. The exact peak would need a new manifest field.
