# counter_jump_drops_pictures

**Found by** a model-run check of the repair of [lost packets](lost_packets_stop_browser.md).

**Symptom** If the continuity counter jumped within a picture whose PES packet declares no length, the intact pictures up to the next keyframe were not served.

**Cause** The jump has the same headers as a loss, and the repair took the counter for proof.

**Fix** Such a gap removes nothing if most other PIDs jump at the same position, as when a multiplexer restarts, or if the audio jumps by the same step.
One loss elsewhere makes all gaps of the file count, so the remux may start again. The upload warns either way.

**Test** `TestJumpOfAllCountersRemovesNoPicture`, `TestTablesMayShowAJumpBeforeThePicture`, `TestErrorFlagMakesASharedJumpCountAsALoss`, `TestIrregularStepConfirmsNoLossAtAVariableFrameRate`.

**Cost** Each such gap reads up to 4 MiB ahead, until the first loss and at most 1,024 times. These are the repaired ones of 100 copies of a 12 s file at 1 Mbit/s, damaged at random positions.
The last column is of another file and other positions.

| Damage | Every gap counts | v0.8.0 | Now |
| --- | --- | --- | --- |
| A jump of all counters, no loss | 92 | 0 | **0**; 3 with a random step for each PID |
| An equal jump of video and audio, no loss | | | 1 |
| 1 loss of 1, 7 or 200 packets | 98, 98, 99 | 13, 33, 98 | **98, 100, 99** |
| 3 losses of 1, 7 or 200 packets | 99, 99, 100 | 31, 69, 99 | 100, 98, 100 |

**What failed** v0.8.0 asked for evidence of a loss instead of evidence of a jump. A single lost packet rarely leaves any, so Chromium stopped again.

**Open** A jump of only the video's counter drops the pictures up to the next keyframe (`TestJumpOfOnlyTheVideoCounterRemovesNoPicture`, an expected failure), which v0.8.0 had served.
A false repair freezes at most 5 s, whereas a missed one ends playback. Slice headers have no length, so only entropy decoding could tell the two cases apart.
The pure Go decoder that was found is at version 0.1, has a patent notice, and lacks HEVC.
A jump exactly between two pictures also counts as a loss if the first fills its last packet, or the time step is irregular.

Two cheaper signs were considered and not built. A constant multiplex rate would show that no byte is missing, but a remultiplexer restores that rate after a real loss.
A step above 8 is likelier in a jump, but two lost datagrams of 7 packets have one too.
