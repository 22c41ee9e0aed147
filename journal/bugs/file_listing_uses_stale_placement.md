# file_listing_uses_stale_placement

**Found by** a model-run check of the clients.

**Symptom.** `GET public-files` got 503 with too few fragments, if 5 of the video's servers were drained while its gateway was paused. Hides and conversions read the same way.

**Cause.** `readPackageFiles` bypasses the table of open versions, and never read the placement again.

**Fix.** It starts again if it finds too few fragments and the catalog has a later placement.

**Test.** `TestFileListingIsRepeatedOnceForEachLaterPlacement`.

**Cost.** One lookup after a failed read.
