# lost_packet_refuses_transport_stream

**Found by** a model-run check of the clients and media formats.

**Symptom.** An HEVC recording that had lost one PES header got 415. v0.6.0 accepted it.

**Cause.** The fix of [remux_assumes_one_frame_per_pes](remux_assumes_one_frame_per_pes.md) refused reordered frames if a single one lacked a timestamp.

**Fix.** Up to 5% of such frames get estimated times and a warning. The file of the report then served 340 frames, as many as ffmpeg decodes.

**Test.** `TestLostPESHeaderIsNoReasonForRefusal`.

**Cost.** Such a frame may be shown out of order, unless its [picture order count](grouped_b_frames_are_refused.md) gives its time.

**What failed.** Nothing. Continuity counters were not used, because they miss a loss of 15 or 16 packets.
