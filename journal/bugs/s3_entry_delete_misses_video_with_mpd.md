# s3_entry_delete_misses_video_with_mpd

**Found by.** The black-box check of the S3 endpoint.

**Symptom.** The delete of a media playlist that was the HLS entry got 204, and the video played.

**Cause.** A media playlist counted as an entry only without any other, and the MPD was one.

**Fix.** The HLS entry and the MPD are selected independently. In a snapshot of v0.8.0 whose only entry is an MPD, [the manifest decides](unserved_playlist_deletes_old_video.md).

**Test.** `TestKeysAndVideosAgree/MediaPlaylistBesideMPD` in `test/s3`.

**Cost.** None.

**What failed.** Nothing.
