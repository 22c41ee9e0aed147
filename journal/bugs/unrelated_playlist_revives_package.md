# unrelated_playlist_revives_package

**Found by** the black-box check of the clients and connectors.

**Symptom** `film/hls/master.m3u8` was stored as `film` and deleted. After another playlist had left a parent directory, it was stored as `film-hls`.

**Cause** The ID of a package in a generic directory depends on the tree's root, but it had no origin.

**Fix** [Every title has an origin](../import-plan.md#origins-of-all-titles). For earlier imports, the parent of a generic directory is guessed too.

**Test** `TestImportKeepsTakedownsAndWholeVideos/*-unrelated`.

**Cost** That of the origins. If that video still exists, the package needs a review, because it cannot keep its ID.
