# remux_keeps_pes_headers_in_frames

**Found by** a model-run check of the media formats.

**Symptom.** A remuxed transport stream whose frames continue in PES packets without a PTS played corrupt.

**Cause.** `splitPESHeader` removed only headers that have a PTS.

**Fix.** It removes every header.

**Test.** `TestRemuxIsIndependentOfPacketization`.

**Cost.** A stream that needs a remux gets 415 if a PES header spans two transport packets.
