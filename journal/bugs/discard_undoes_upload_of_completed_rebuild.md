# discard_undoes_upload_of_completed_rebuild

**Found by** a model-run check of [final rebuilds](../final-rebuilds.md), which had introduced it.

**Symptom.** A first upload got 503 with markers on 4 nodes. A rebuild that omitted those kept the video. After a loss of the catalog, the next one answered 404.

**Cause.** The first rebuild discarded the unread logs, and wrote back only what it had found in markers. It never visited a video that only the catalog knew.

**Fix.** The pass also visits the catalog's video IDs. For each version that it keeps and whose record no marker has, it writes the markers of the record and the public files before it discards a log.
Versions of v0.4.0 thereby get markers too.

**Test.** `TestUploadThatOnlyTheCatalogKnowsSurvivesTheNextRebuild`, and the script of this name.

**Cost.** One scan of the catalog for each pass. The controller holds the IDs meanwhile, which is about 1 GB for 40 million IDs of 25 characters, by calculation.

**What failed.** Selecting only the records with a home on an unread node is not enough, because other nodes store the markers when the homes fail.
