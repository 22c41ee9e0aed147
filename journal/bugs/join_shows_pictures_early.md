# join_shows_pictures_early

**Found by** a model-run check of `6ebad9ad`, which made it more frequent.

**Symptom** If the audio of a concatenated transport stream's second recording preceded its video, the first pictures of that recording were shown early: by up to 2 s at 1 frame/s.
Open-GOP HEVC with such a join and frames without a timestamp got 415.

**Cause** The video decided one shift, and the overlapping audio a second. The pictures between them got only the first, so they could precede their own B-frames.

**Fix** At the video's jump, the scanner reads ahead to the next audio timestamp, and includes the overlap in the first shift.

**Test** `TestConcatenationPausesBeforeTheFirstPicture` in `internal/format/media`. Of 44 random streams, 4 had pictures over 0.1 s from their audio before, and none has now.
If the video's timestamps step by only -1 to 10 s, a sign of a join starts the same search: a gap in the counters, a backward step, or an irregular step to a keyframe after a PAT. It is a join if the next audio jumps back.
`TestConcatenationPausesBeforeAPictureWithoutAJump` and `TestDamagedAndJoinedMediaPlay/AudioJump` show that. Video whose counters and timestamps both continue exactly has no sign, and is taken for one recording.

**Cost** A join reads the packets up to the next audio or jump twice. The second shift remains after 256 jumps, and if the audio both precedes the first picture by over 4 s and is multiplexed over 10 s late. Stored videos are unchanged.

**What failed** The first fix searched only 4 MiB and 4 s, which `TestConcatenationPausesBeforeTheFirstPictureIfItsAudioIsDistant` exceeds. Without a join, the served timestamps at 1 frame/s were correct.
