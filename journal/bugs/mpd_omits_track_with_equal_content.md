# mpd_omits_track_with_equal_content

**Found by** a model-run check of the media formats.

**Symptom.** The MPD lacked a track whose bytes equal those of another.

**Cause.** Tracks were identified by the path of their playlist, which a title derives from the content.

**Fix.** The name and the language are part of the identity.

**Test.** `TestMPDKeepsTracksWithEqualContent`.

**Cost.** The MPD of an affected stored video gains the track.
