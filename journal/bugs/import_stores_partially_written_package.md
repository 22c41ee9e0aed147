# import_stores_partially_written_package

**Found by** a model-run adoption review.

**Symptom.** An import during `aws s3 sync` stored the audio rendition as the episode, with exit status 0. Later imports failed, even with `--replace`. Segments without a playlist became videos too.

**Cause.** Any playlist that no other references, and any `.ts` file, was a title. The complete package had another entry, so it counted as another source.

**Fix.** A new title that looks like a part of a package, or whose directory is being written, needs a [review](../import-plan.md#packages-in-progress). A package that contains an earlier entry is the same source.

**Test.** `TestNoPartOfAPackageInProgressIsATitle`, `TestMediaPlaylistIsNoTitleWhileAWriterIsActive`, `TestImportPlans/written` and `completed`.

**Cost.** A wait of up to 10 s for a fresh media playlist, and `--complete` for a title such as `podcast/audio.m3u8`.
