# lost_packets_stop_browser

**Found by** a model-run check of the clients and media formats.

**Symptom** A transport stream with lost packets was accepted without a warning. Of 9 files that lacked 1, 16 or 200 packets, Chromium stopped or stalled at the loss in 6.

**Cause** The scanner ignored continuity counters. Damaged frames and the pictures that depend on them are served, and Chromium does not conceal decoding errors.

**Fix** The stream is remuxed without the incomplete audio frames, and without the pictures from the loss to the next intact keyframe. The warning remains.
A gap at the start of a picture removes nothing if the previous packet had stuffing or the counter restarts at 0, and the time step is regular. If most pictures are incomplete, the counters are taken for wrong and none is dropped. If the remux refuses the file, it is served as before.

Files of 12 s lost 1, 7, 16 or 200 packets at a random position. These played to the end in hls.js:

| Video | Before | Dropping up to the keyframe | Dropping only incomplete pictures |
| --- | --- | --- | --- |
| Closed GOPs, with and without B-frames | 15 of 24 | **23 of 24** | Not tried |
| H.264 with open GOPs | 2 of 12 | 5 of 12 | **7 of 12** |

**Test** `TestPicturesThatDependOnLostPacketsAreNotServed`, `TestWrongCountersRemoveNoPicture`, `TestDamagedStreamIsAcceptedIfTheRemuxRefusesIt`, and `TestDamagedAndJoinedMediaPlay` in both players.

**Cost** Such a file is encoded twice, because the scan must first show that its audio format is constant. A loss of a multiple of 16 packets of a stream leaves no gap, and was the one failure with closed GOPs.

**Another origin** The rest is Chromium's, which conceals no decoding error. Of 6 files with open GOPs that lacked 7 packets, ffmpeg's HLS on nginx played 1 to the end, and vodstore 4, among them that one.

**What failed** After a recovery point, pictures still name the references of the previous GOP, so dropping those made Chromium fail there, also in two files that play without the repair. Rejected without a trial: 422, which would refuse files that play.

## How much to drop

Chromium needs the dependent pictures dropped, but ffmpeg and other players that conceal errors had shown them all.

| Rule | 37 files with 1, 3 or 30 losses that hls.js played to the end | Cost |
| --- | --- | --- |
| No repair | 8 | |
| Drop nothing if most pictures would go | 28 | |
| Always drop up to the keyframe | 34 | A second model-run check found that one lost packet froze a recording with a single keyframe from 1 s to its end |
| **Drop up to a keyframe within 5 s, unless most pictures would go; otherwise only incomplete ones** | 26 of another 37: 24 of 25 with 1 or 3 losses, 2 of 12 with 30 | Chromium still stops after heavy loss, or a loss early in a long GOP |

Of 41 joins of recordings that were cut at random packets, 12 played before and 40 with the first rule; 32 of another 33 play with the last.

That check also found two undamaged files that lost pictures: concatenated segments of a variable frame rate, cut within GOPs, whose irregular step at a restarted counter was taken for a loss, and a stream with a duplicate packet, which the standard allows.
A restarted counter now needs a jump of the timestamps to count, a duplicate is skipped, and no picture is dropped without a warning. A counter that wraps early still cost 14 of 600 pictures and distorted 163, so three or more gaps that all end at one value now get no repair (`TestCounterThatWrapsEarlyRemovesNoPicture`).

## Wrong counters

An isolated wrong counter was first thought to be indistinguishable from a loss, and cost the rest of its GOP, which v0.7.0 had served. The following packets tell:

| Evidence | Conclusion | A loss imitates it if |
| --- | --- | --- |
| After at most 3 wrong counters, the sequence resumes | Nothing is missing, unless the counters are merely exchanged | Two losses within 3 packets add up to a multiple of 16 |
| The video's PES packet declares a length, and has it | The counter has jumped | It spans pictures, and leaves exactly that length |

A lasting jump within a picture without a declared length, which is ffmpeg's default, has the same headers as a loss. It counts as one [unless other PIDs jump too](counter_jump_drops_pictures.md).
Tests: `TestIsolatedWrongCountersRemoveNoPicture`, `TestDeclaredLengthTellsACounterJumpFromALoss`, `TestPicturesWithExchangedPacketsAreNotServed`.

## The return in v0.8.0

**Found by** the black-box check of the clients: 2 of 8 files that lacked one packet stopped in Chromium.

**Cause** v0.8.0 repaired a gap within a picture only if something else confirmed a loss, and its tests were changed to supply that confirmation.

**Fix** Such a gap is a loss again, unless the other PIDs show a jump. The [table](counter_jump_drops_pictures.md) has the effect and the cost.

**Test** The tests above delete single packets again, and `LostVideoPacket` expects the repair and ffmpeg's strict decoding. `TestLossBetweenContinuousTablesIsRepaired` is new.

## What remains

`TestLossOfSixteenPacketsIsRepaired` is the expected failure. Such a loss within one picture leaves no trace in any header, so finding it needs a decoder. For heavy losses and long GOPs, see [the rules that were tried](#how-much-to-drop).
