# import_stores_renditions_of_withdrawn_package

**Found by** the black-box check of the clients and connectors.

**Symptom** With a new work directory, the renditions of a withdrawn package became videos once its `master.m3u8` had left the bucket.

**Cause** A package with a generic playlist had no origin, and a guessed owner that existed was disregarded.

**Fix** [Every title has an origin](../import-plan.md#origins-of-all-titles). A guessed owner that is [restricted](import_undoes_withdrawal.md) causes a review.

**Test** `TestImportKeepsTakedownsAndWholeVideos/*-renditions` and `/*-files`.

**Cost** That of the origins.
