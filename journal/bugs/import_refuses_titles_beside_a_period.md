# import_refuses_titles_beside_a_period

**Found by** a model-run tester of this round's S3 and import changes.

**Symptom** A new episode needed a review if it shared its intro with episodes that play now and have an end. So did files in a directory that is named like an unrelated video with a period.

**Cause** The fix of [import_undoes_withdrawal](import_undoes_withdrawal.md) counts any period as a takedown, also for shared segments and for an owner that only its ID suggests.

**Fix** For a video that is available now, shared segments need a review only if they are over two thirds of the title's media bytes. A directory's namesake counts only if its format could have come from these files.

**Test** `TestImportKeepsTakedownsAndWholeVideos/licensed`.

**Cost** One read of the settings for each namesake with a period. If that fails, as with only the scope `upload`, the review remains. A shared media playlist still omits the title.

**What failed** Ignoring the period for all shared segments was rejected: a renamed media playlist would then play without it.
