# listing_reads_empty_catalog

**Found by** a model-run check of history.

**Symptom.** A listing or search that was in flight while the members restarted on empty directories got 200 without any video.

**Cause.** It checked that the catalog was complete, and then read the page in a separate call with retries. Premieres and backups had the same fault.

**Fix.** The check is repeated after the access.

**Test.** `TestReadsFailIfTheCatalogIsReplacedAfterTheirCheck`.

**Cost.** One more read in each shard for a page, and two for a premiere. A backup fails if a rebuild begins before its end.

**What failed.** Nothing.
