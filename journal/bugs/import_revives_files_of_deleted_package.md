# import_revives_files_of_deleted_package

**Found by** a model-run check of the clients.

**Symptom.** A package was imported and then deleted or replaced, and its `master.m3u8` left the bucket. The next import stored each variant as a new video.

**Cause.** A receipt named only the entry playlists.

**Fix.** It has a hash of each playlist and video file. A new title is omitted if it was a member of a deleted or changed video.
That video is found by a prefix of the title's name, such as `film/` or `show/ep1.m3u8` for `show/ep1_low.m3u8`, and otherwise by an index of members.
A receipt of v0.6.0 covers the titles with its prefix that are no newer than its newest object.
Without any receipt for a prefix's ID, the cluster's record of its delete [fails](import_omits_unrelated_package.md) a title that has one playlist.

**Test.** `TestAccess/Import/DeletedMembers` and `WithdrawnVariants`, whose `lost-unnamed` and `old-unnamed` show the remainder.

**Cost.** About 11 bytes in the work directory for each such file, including MPEG-TS segments, and an index key if it is not named after its title. A new title reads one list of receipts for each separator in its name.
With a receipt of v0.6.0, an old title with its prefix that was never imported needs `--reimport`. So does a new playlist below the name of a deleted video without a receipt, for 90 days.

**What failed.** Omitting everything below a deleted directory would omit new episodes too. In the remaining cases, neither the bucket, the cluster nor the work directory records the membership.
Extending a receipt of v0.6.0 to all older titles of its directory would omit the rest of an interrupted import. Applying the rule without receipts to video files would omit `film-2.mp4` after a delete of `film`.
A narrower rule was built: fail an older playlist beside a deleted title of v0.6.0 whose own playlist has left the bucket. It stopped the variant, but also failed an unrelated episode that the earlier import had not covered.
The two cases have the same bucket and the same deleted ID, and their receipts differ only in hashes of objects that are gone, so no rule separates them.
For a later loss of the work directory, the cluster's record of a delete would need the hashes of the members, which was not built.

## Final fix

The catalog keeps an [origin](../import-plan.md#where-membership-is-recorded) for each package whose files do not follow from its ID, and a deleted directory's ID holds back video files too. Segments are compared by series.

**Test.** `TestAccess/Import/WithdrawnVariants`, `TestImportOmitsDeletedVideoInNewTitle`. **Cost.** One catalog key for each such package.
A package that v0.7.0 imported has no origin until the next import with its work directory skips or omits it. If that is lost before, only names protect its variants.
`WithdrawnVariants/rebuilt` is the expected failure for a missing origin.
