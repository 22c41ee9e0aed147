# nested_playlist_becomes_entry

**Found by** a model-run check of the clients.

**Symptom.** A DASH package with a preview or subtitle playlist played that playlist as its HLS form.

**Cause.** Any playlist became the entry, whatever the MPD described.

**Fix.** `isAuxiliaryPlaylist` ignores a playlist of subtitles or images, and a deeper one whose duration differs by over 3 s. Requiring shared segments would have rejected separate HLS and DASH encodings of one film.

**Test.** `TestAuxiliaryPlaylistIsNoEntry`.

**Cost.** None.

**Limits.** Stored packages keep their entry.
