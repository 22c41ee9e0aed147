# title_audio_ends_early

**Found by** the black-box check of the clients and connectors.

**Symptom** With a video part of 22 s and an audio part of 19.5 s, Shaka Player ended after 20 s, and hls.js never started at 20.5 s. A short video part ended playback early too.

**Cause** Each part was padded only to its own end, so that its cache keys do not depend on the other parts.

**Fix** Audio that ends over 0.25 s before the title gets one more segment of silence. It lies in the track's directory but outside its hash, and is named by its own, so an edit that moves
the end changes only that segment and the playlist. Video gets a longer last `EXTINF`, as in a single file. So does audio without a silent frame, with a warning.

**Test** `TestTracksOfATitleEndTogether`, `TestLongerPartKeepsTheCacheKeysOfTheOthers`, and the cases `Short…Part` of `TestDASHSubtitlesTitlesAndDRMPlay` in both players and ffmpeg.

**Cost** One small object for each such track. Its MPD lists the segments instead of a template. A stored title is unchanged until its next edit.

**Rejected** Padding the track itself, which would change all its cache keys with each edit that moves the end.
