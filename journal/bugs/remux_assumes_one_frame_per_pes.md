# remux_assumes_one_frame_per_pes

**Found by** a model-run check of the media formats.

**Symptom.** A remuxed transport stream lost frames unless each PES packet held exactly one.

**Cause.** The demuxer made one sample of each PES packet with a timestamp.

**Fix.** `pictureSplitter` splits at access units, keeps the two fields of an H.264 frame together, and interpolates missing times. A segment that would start within a picture now causes a remux.

**Test.** `TestRemuxIsIndependentOfPacketization`, `TestFramesWithUnknownTimesAreRefused`.

**Cost.** A remux searches the video for start codes twice.

**Limits.** Reordered frames without timestamps get 415. A stream with several frames in a PES packet that needs no other repair is still served as it is.
