# import_revives_files_of_deleted_package

**Found by** a model-run check of the clients.

**Symptom.** A package was imported and deleted, and its `master.m3u8` left the bucket. The next import stored each variant as a new video.

**Cause.** A receipt named only the entry playlists.

**Fix.** It has a hash of each playlist and video file. A new title is omitted if it was a member of a deleted video whose name is a prefix of its own, such as `film/` or `show/ep1.m3u8` for `show/ep1_low.m3u8`.

**Test.** `TestAccess/Import/DeletedMembers`.

**Cost.** About 11 bytes in the work directory for each such file, including MPEG-TS segments. A new title reads one list of receipts for each separator in its name.

**What failed.** Omitting everything below a deleted directory would omit new episodes too. Still not recognized are a variant that is not named after its playlist in a directory of several titles, and a package that lost its playlist before any receipt had the hashes.
