# title_part_loses_its_delay

**Found by** a model-run check of the media formats.

**Symptom.** An audio part that starts at 1 s played 1 s early. So did a subtitle file beside a video with a lead-in.

**Cause.** Each part was moved to time 0 separately.

**Fix.** All parts are parsed first. `findOrigin` gives a part the earliest start among the parts that end within 3 s of it. One origin for all parts would have broken titles whose parts have unrelated clocks.

**Test.** `TestPartsKeepTheirDelay`, `TestSubtitlePartFollowsTheLeadIn`.

**Cost.** Adding or removing a part that starts over 0.1 s before the others moves them, which changes their cache keys.
