# generated_mpd_misdescribes_audio

**Found by** a model-run check of the media formats.

**Symptom.** An MPD had both muxed and separate audio, or declared AAC as AC-3.

**Cause.** Audio-only variants were not compared with muxed ones, and a group's tracks all got its first codec.

**Fix.** The MPD omits audio-only variants beside muxed ones. If a variant lists several audio codecs, each init segment tells its own.

**Test.** `TestMPDOmitsAudioVariantBesideMuxedOnes`, `TestMPDTakesAmbiguousCodecFromInitSegment`.

**Cost.** The MPD is generated at each start, so that of an affected stored video changes. Its segments do not.
