# dash_sample_count_hangs_uploads

**Found by** a model-run check of the media formats.

**Symptom.** A DASH package of 2.8 MB occupied a core indefinitely.

**Cause.** The samples that its segments declare were expanded without a bound.

**Fix.** A segment with more samples than bytes is not measured, and an MPD may have 100,000,000 measured samples.

**Test.** `TestMeasuredSamplesAreBounded`.

**Cost.** None.

**Limits.** Parsing still ignores the context, so it can outlast its client by some seconds.
