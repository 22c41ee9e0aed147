# added_part_takes_default_audio

**Found by** a model-run check of the media formats.

**Symptom.** Adding a video part with audio to a title with a separate audio part made the new audio the default. So did adding audio to a file whose default is a dub.

**Cause.** Each edit ranked the tracks again, without regard to the previous version.

**Fix.** If the previous default is no longer first and nothing selects another, the edit records it in `vodstore-tracks.json`, which v0.6.0 reads too. Another ranking would have changed the default of stored titles.

**Test.** `TestEditKeepsTheDefaultAudio`, `TestDisplacedDefaultOfASingleFile`.

**Cost.** Such an edit parses and hashes the parts twice.
