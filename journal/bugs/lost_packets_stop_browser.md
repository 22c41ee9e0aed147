# lost_packets_stop_browser

**Found by** a model-run check of the clients and media formats.

**Symptom** A transport stream with lost packets was accepted without a warning. Of 9 files that lacked 1, 16 or 200 packets, Chromium stopped or stalled at the loss in 6.

**Cause** The scanner ignored continuity counters. Damaged frames and the pictures that depend on them are served, and Chromium does not conceal decoding errors.

**Fix** Open. A gap in the counters now gets a warning with its offset and a command that converts the file. A gap at the start of a frame after a PAT is taken for a join.
A repair would have to omit the pictures up to the next keyframe, and is untried.

**Test** `TestLostPacketsGetAWarning`, and `TestPictureAfterALostKeyframeIsNotServed`, an expected failure.

**Cost** A loss of 15 or 16 packets of a stream, modulo 16, gets no warning, as in 1 of those 9 files.

**What failed** Rejected without a trial: 422. It would restore [lost_packet_refuses_transport_stream](lost_packet_refuses_transport_stream.md), and refuse the 3 files that play.
