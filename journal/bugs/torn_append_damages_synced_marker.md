# torn_append_damages_synced_marker

**Found by** a model-run check of leads.

**Symptom.** After a power loss and a restore, a video whose deletion had been synced was listed again.

**Cause.** A line had a separator only before it, so the zero bytes of a torn append became part of the previous line.

**Fix.** A line ends with a carriage return, which v0.6.0 ignores. A line without one ends at its first zero byte, so logs that are already in this state open whole.

**Test.** `TestTornAppendDamagesNoOtherMarker`, for every length of the torn append and both formats.

**Cost.** One byte for each marker.

The first fix ended each line with a line feed. A complete line then differed from a torn one only by the empty line after it.
