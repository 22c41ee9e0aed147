# grouped_b_frames_are_refused

**Found by** a model-run check of the media fixes.

**Symptom.** A valid transport stream with B-frames and several frames in each PES packet got 415. v0.6.0 accepted it.

**Cause.** The fix of [grouped_frames_are_served_unrepaired](grouped_frames_are_served_unrepaired.md) remuxed such streams, and the remux knew no presentation order.

**Fix.** Picture order counts give that order, and frames without a timestamp are spaced evenly between the others. Ten H.264 and HEVC streams then had the frames and times of their sources. Timestamps that contradict the order, and H.264 with `pic_order_cnt_type` 1, still get 415.

**Test.** `TestGroupedFramesKeepTheirPresentationTimes`; `grouped-b-frames.ts` and `misordered-groups.ts` in `test/player`.

**Cost.** 16 more bytes for each frame of a remuxed stream. Only x264 and x265 were tried, so no field pictures.

**What failed.** Nothing.

**Independent check** by a model. The old fixture `grouped-frames.ts` with B-frames expected the refusal of a valid stream, so it was wrong. The same bytes must now play as `grouped-b-frames.ts`, and `misordered-groups.ts` keeps the check of the refusal and its remedy.
