# changed_parameter_set_breaks_seeks

**Found by** the black-box check from public bug reports.

**Symptom** H.264 that sent a changed SPS or PPS only once was declared to have independent segments, without a warning. 2 of 6 segments and I-frame pictures decoded wrongly, and a seek there failed in hls.js.

**Cause** Only the MPEG-TS reader looked for it, only for the SPS, and it only warned.

**Fix** `VideoSignals` follows the VPS, SPS and PPS of every container. If a keyframe lacks a set that differs from the init segment's, the video gets a warning and dependent segments,
so it has no `EXT-X-INDEPENDENT-SEGMENTS` and no trick play.

**Test** `TestKeyframeWithoutItsChangedParameterSetIsDependent`, for MP4, MPEG-TS and a title.

**Cost** One comparison for each parameter set in a sample. Stored videos keep their declaration.

**Open** A seek into such a segment still fails (`TestKeyframesGetTheirChangedParameterSet`, an expected failure). Inserting the sets was not attempted: it changes the sizes of samples,
which are laid out before their content is inspected. Sets are compared by role, not by ID, so a keyframe with any PPS counts as having all.
