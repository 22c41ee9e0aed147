# The expiry of the trash destroyed the versions of an undeleted video

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** With a short `--trash-retention`, an undelete just before its end got 200, and the video then had none of
its replaced versions.

**Cause:** The expiry removed those first, without a condition on the entry, and the undelete had none on them.

**Fix:** It removes the entry first, which conflicts with an undelete. It then reads the state again, and removes only
versions that are in the trash without an entry.

**Test:** `TestUndeleteDuringTheExpiryRestoresAllVersionsOrNone`.

**Cost:** If the controller stops between the two steps, the replaced versions stay, unserved, until their own retention
ends.
