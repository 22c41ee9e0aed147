# added_dub_relabels_original_audio

**Found by** a model-run check of the media formats.

**Symptom.** Adding a dubbed MP4 with a language relabelled or replaced the original audio.

**Cause.** Repeated audio was detected before the settings applied.

**Fix.** Tracks with different bytes stay separate if the settings give them different values, or if only one has a value and their videos are equivalent. Comparing all tracks after their settings would have split every ladder whose audio is labelled once.

**Test.** `TestDubbedVideoPartKeepsTheOriginalAudio`.

**Cost.** None.

**Limits.** A dub with another video encoding cannot be told from a rendition unless the original audio has a language.
