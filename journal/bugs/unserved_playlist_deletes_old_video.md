# unserved_playlist_deletes_old_video

**Found by** a model-run tester of the upgrade. The fix of [s3_entry_delete_misses_video_with_mpd](s3_entry_delete_misses_video_with_mpd.md) caused it.

**Symptom.** v0.8.0 has committed a package with its MPD as the entry. The S3 delete of any `.m3u8` key, even an unreferenced one, moved the video to the trash.

**Cause.** The snapshot does not say which playlist is served, so each counted as an entry.

**Fix.** Such a delete reads the version's manifest. If that is unreadable, the playlist still counts, because a takedown must not depend on the video's fragments.

**Rejected.** Counting only a lone playlist, which would still delete a DASH package with one stray playlist.

**Test.** `TestOnlyAServedPlaylistBesideTheMPDOfV080IsAnEntry` checks the decision, and the script the read of the manifest.

**Cost.** That read, only for such a delete.
