# A late retry published a file that had been hidden since

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** A `PUT public-files` without a response was repeated after 10 minutes or a rebuild. It got 204 and ended a
hide from between its attempts, instead of 409.

**Cause:** The time of a video's last write omitted the deny list.

**Fix:** It includes the deny list, and changes within the trash.

**Test:** `TestLateRetryIsRefusedAfterAHide`.

**Cost:** None.
