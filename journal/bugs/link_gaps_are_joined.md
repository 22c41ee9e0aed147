# The fifth undelete ended a valid link

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** After five undeletes with another video in between, a link of the restored video got 404.

**Cause:** A record has room for 4 periods of other videos, and joined the oldest two with the time between them.

**Fix:** The record lists that time as an exception. A node of v0.8.0 ignores or drops it, which only ends the link as
before.

**Test:** `TestLinksOutlastManyUndeletes`, and `TestRandomCommandsMatchTheModel` without its exemption.

**Cost:** 16 bytes in the record for each such undelete after the fourth. After 260 of them, the oldest links end.
