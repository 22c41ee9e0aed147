# import_without_receipt_replaces_video

**Found by** a model-run check of earlier fixes.

**Symptom.** Without its work directory, `import --replace` overwrote the video of `show/ep1.m3u8` with `show/ep2.m3u8`, that of `film.mp4` with `film.mov`, and a video that had been edited since. With a receipt of v0.6.0, it overwrote the video of another S3 server.

**Cause.** A video of unknown origin counted as the key's own if no other key of the present listing had its ID. A receipt without an endpoint matched every endpoint.

**Fix.** A replacement needs a receipt or `--reimport`. A receipt of v0.6.0 permits one only if the work directory was never used for another source, which the names of its `import-*` directories show.

**Test.** `TestAccess/Import/UnknownSource`, `TestAccess/Import/OldReceiptOfOtherEndpoint`.

**Cost.** A changed object fails until `--reimport` is given if its receipt is lost. So does one that changes between the last import by v0.6.0 and the first by a later release, if the work directory has served several sources or shard counts.

**What failed.** Looking for the playlist in the stored archive, as for old receipts, would cover neither single files nor later edits.
