# title_lead_in_exhausts_memory

**Found by** a model-run check of the media formats.

**Symptom.** A title of 119 MiB exhausted the memory of a gateway.

**Cause.** The limit of a title did not count the samples before the first keyframe, which stay in memory.

**Fix.** It counts every demuxed sample.

**Test.** `TestTitleLimitCountsUnservedSamples`.

**Cost.** None.
