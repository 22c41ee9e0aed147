# upgraded_import_revives_merged_title

**Found by** a model-run check of a library that v0.6.0 imported.

**Symptom.** v0.6.0 had stored `show/ep1/` and `show/ep2/`, which share audio, as the video `show-ep1`. After its delete, the next release's import stored `show-ep2`. So it did with `lesson2.mp4`, which had been part of the deleted package of `lesson1.m3u8`.

**Cause.** The fixes of [titles_with_shared_file_are_merged](titles_with_shared_file_are_merged.md) and [numbered_videos_join_another_title](numbered_videos_join_another_title.md) give these files new IDs, which nothing related to the deleted one.

**Fix.** Discovery also computes the division of v0.6.0, and the merged title is an alias of each of its parts. The same check found that episodes were still merged if they list their shared audio as a variant too. Such a variant now joins no entries.

**Test.** `TestTitleHasTheAliasUnderWhichAnEarlierReleaseMergedIt`, `TestSharedAudioOnlyVariantJoinsNoTitles`, `TestImportOmitsAVideoOnlyIfADeletedPackageMayHaveContainedIt`.

**Cost.** One more lookup for each such part. A shared audio-only variant that is no audio rendition still joins its entries.
