# counter_jump_drops_pictures

**Found by** a model-run check of the repair of [lost packets](lost_packets_stop_browser.md).

**Symptom** If the continuity counter jumped within a picture whose PES packet declares no length, the intact pictures up to the next keyframe were not served.

**Cause** The jump has the same headers as a loss, and the repair took the counter for proof.

**Fix** A gap within a PES packet removes nothing, unless something else shows that the file lacks packets: a transport error flag, a violated length, a missing start or end of a
picture, exchanged packets, or a missing timestamp at a constant frame rate. One confirmed loss makes all gaps of the file count, so the remux may start again. The upload warns either way.

**Test** `TestCounterJumpInAPictureWithoutALengthRemovesNoPicture`, `TestIrregularStepConfirmsNoLossAtAVariableFrameRate`. The tests that deleted only packets within pictures now also confirm a loss.

**Cost** A file whose only losses are within pictures is served complete, as in v0.7.0, and Chromium may stop there. These are of 100 copies of a 12 s file at 1 Mbit/s, damaged at random positions:

| Damage | Frames dropped, before | After |
| --- | --- | --- |
| A jump of all counters, no loss | 92 | **0** |
| 1 loss of 1, 7 or 200 packets | 98, 98, 99 | 13, 33, 98 |
| 3 losses of 1, 7 or 200 packets | 99, 99, 100 | 31, 69, 99 |
| 30 losses of 1 or 7 packets | 100, 100 | 97, 100 |

So lightly damaged files lose the repair. It had taken files with 1 or 3 losses to 24 of 25 that play to the end in hls.js, against 8 of 37 files with 1 to 30 losses without it; that trial was not repeated.
The file of `TestDamagedAndJoinedMediaPlay`, with one packet deleted, plays unrepaired in hls.js and Shaka Player (one run).

**Rejected** Slice headers have no length, so only entropy decoding could tell the two cases apart. The pure Go decoder that was found is at version 0.1, has a patent notice, and lacks HEVC.

**Limit** A jump exactly between two pictures still counts as a loss if the first fills its last packet, or the time step is irregular.
