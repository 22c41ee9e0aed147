# lost_packets_stop_browser

**Found by** a model-run check of the clients and media formats.

**Symptom** A transport stream with lost packets was accepted without a warning. Of 9 files that lacked 1, 16 or 200 packets, Chromium stopped or stalled at the loss in 6.

**Cause** The scanner ignored continuity counters. Damaged frames and the pictures that depend on them are served, and Chromium does not conceal decoding errors.

**Fix** The stream is remuxed without the incomplete audio frames, and without the pictures from the loss to the next intact keyframe. The warning remains.
A gap at the start of a picture removes nothing if the previous packet had stuffing or the counter restarts at 0, and the time step is regular. If most pictures have a loss, the counters are taken for wrong and none is dropped. If the remux refuses the file, it is served as before.

Files of 12 s lost 1, 7, 16 or 200 packets at a random position. These played to the end in hls.js:

| Video | Before | Dropping up to the keyframe | Dropping only incomplete pictures |
| --- | --- | --- | --- |
| Closed GOPs, with and without B-frames | 15 of 24 | **23 of 24** | Not tried |
| H.264 with open GOPs | 2 of 12 | 5 of 12 | **7 of 12** |

**Test** `TestPicturesThatDependOnLostPacketsAreNotServed`, `TestWrongCountersRemoveNoPicture`, `TestDamagedStreamIsAcceptedIfTheRemuxRefusesIt`, and `TestDamagedAndJoinedMediaPlay` in both players.

**Cost** Such a file is encoded twice, because the scan must first show that its audio format is constant. A loss of a multiple of 16 packets of a stream leaves no gap, and was the one failure with closed GOPs.

**Another origin** The rest is Chromium's, which conceals no decoding error. Of 6 files with open GOPs that lacked 7 packets, ffmpeg's HLS on nginx played 1 to the end, and vodstore 4, among them that one.

**What failed** After a recovery point, pictures still name the references of the previous GOP, so dropping those made Chromium fail there, also in two files that play without the repair. Rejected without a trial: 422, which would refuse files that play.

A second sample in hls.js: of 37 files with 1, 3 or 30 losses, 8 played to the end before and 34 do now. Of 41 joins of recordings that were cut at random packets, 12 did and 40 do.
The first rule kept all pictures if most would be dropped, and 28 of the 37 played; dropping only the incomplete ones in that case gained one.
