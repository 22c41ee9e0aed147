# console_releases_embargo

**Found by** the check of the console in Chromium.

**Symptom.** Set period on a stale page removed a start that another user had set, and Publish now released a video that had taken the ID meanwhile.

**Cause.** Neither request had a condition, and a version does not cover the availability.

**Fix.** `If-Availability` carries the availability that the page shows, and the transaction compares it. The console also sends `If-Match`. A withdrawal needs only the version, so that no concurrent change of the period delays a takedown.

**Test.** `TestActionsOnChangedRows/UnseenEmbargo` and `/UnseenVideo`, with the page's polls blocked.

**Cost.** One header. It holds the JSON that the client has read, so no response needs a new field.
