# import_revives_deleted_video_in_new_title

**Found by** a model-run check of the clients.

**Symptom.** `import` exited 0 and stored a deleted video's bytes under a new ID if a new `master.m3u8` referred to its playlist, or if a `--parts` root gained its first subdirectory or lost its last.
So did a new playlist that referred to a deleted MP4 file, and `--replace` of a package whose playlist had gained such a reference.

**Cause.** `checkFormerPackages` sought former IDs only for a new title's top playlists, and receipts of one file had no member hashes.

**Fix.** It reads the receipts of every member's own ID and directory, also before a replacement, where it checks only the added members. A receipt of one file matches by its URL, and one of a directory always has hashes.
If such an ID has no receipt, the cluster's record of a delete [fails the title](import_omits_unrelated_package.md). That lookup is omitted for a package's video files if a directory has over 16, which are then segments.

**Test.** `TestImportOmitsDeletedVideoInNewTitle`.

**Cost.** A new title reads one list of receipts for each playlist and video file, including MPEG-TS segments, and makes about two lookups for each playlist.
If a package's variants were imported before its top playlist arrived and were then deleted, the package needs `--reimport` or `--mapping`.

**What failed.** Nothing was undone. A new playlist with the segments of a deleted one is still stored, like a copy under another key, because unrelated playlists share segments.
