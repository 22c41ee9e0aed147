# copied_audio_loses_its_lead_in

**Found by** a model-run check of the clients and media formats.

**Symptom.** Audio that ffmpeg copied from a trimmed MP4 into Matroska played from 0.28 s early to 1 s late as a part beside that MP4.

**Cause.** ffmpeg copies up to 1 s of the lead-in, and Matroska starts it at 0. The title guessed from the durations that a part has all of the lead-in or none.

**Fix.** `findCopySources` compares 16 frames of an audio part with the audio of each video part that has a lead-in, aligned at their ends. A copy gets the times of its source.

**Test.** `TestCopyOfTrimmedAudioStartsWithItsOriginal`. With seven trim positions, ffmpeg's files are within 0.02 s.

**Cost.** None measured. A copy that is transcoded or has another end has no such evidence, and is still aligned by its duration.

**What failed.** Requiring equal frame counts missed lead-ins over 1 s. Changing the copy's timestamps moved an unrelated dub of the same duration.

Two other suspicions were refuted. Fragmented MP4 with negative composition offsets is served with the synchronization of the encoder's input; ffmpeg's demuxer delays its video by 0.08 s (`TestNegativeCompositionOffsetsKeepSynchronization`). MP3 renditions have the packets of their source; the differences came from decoding concatenated segments with their ID3 tags (`TestMP3IsPackedAudio`).
