# shifted_rendition_plays_late

**Found by** a model-run check of the fix for [title_part_loses_its_delay](title_part_loses_its_delay.md). No release has it.

**Symptom.** A film whose timestamps start at 1.4 s played 1.4 s behind a rendition or a dub that ffmpeg had made from it, and adding one changed the film's bytes.

**Cause.** Any parts that ended within 3 s of each other counted as one timeline, but ffmpeg moves its output to 0, and Matroska has no lead-in before 0.

**Fix.** `isShiftedFrom` gives a part its own timeline if its duration agrees better with an earlier part's than its end does.

**Test.** `TestPartWithShiftedTimestampsDelaysNoOtherPart`, `TestAudioPartOfEqualDurationKeepsItsDelay`.

**Cost.** None.

**Limits.** Timestamps cannot tell a shift from an intended delay of an audio part, or of the only video part if it has no audio. Both keep their delay.
