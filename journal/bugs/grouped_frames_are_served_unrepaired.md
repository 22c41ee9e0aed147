# grouped_frames_are_served_unrepaired

**Found by** a model-run check with real players.

**Symptom.** A transport stream with 12 frames in each PES packet and no other defect was served as it is. Shaka Player failed with error 3014, and with B-frames hls.js decoded 228 of 240 frames.

**Cause.** Players take a PES packet for one frame, and the scan read only its first slice.

**Fix.** The scan counts all pictures. If over 5% lack a timestamp, the stream is remuxed. Two H.264 fields count as one frame.

**Test.** `TestSeveralFramesInEachPESPacketNeedARemux`; `grouped-frames.ts` in `test/player`.

**Cost.** The scan searches the whole video payload for start codes.

**What failed.** The first fix [refused such streams with B-frames](grouped_b_frames_are_refused.md).
