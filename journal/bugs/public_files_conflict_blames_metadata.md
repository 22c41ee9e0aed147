# Constant uploads made a hide fail

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** Under 23 uploads a second of one ID, a hide got 503 after 10 s on a healthy cluster, and the file stayed
public.

**Cause:** Each pass read the new manifests, and then required an unchanged current version.

**Fix:** After one conflict, a hide without a precondition requires only an unchanged deny list and no delete. It then
always sends a purge event, because an unseen version may have published the file.

**Test:** `TestHideSucceedsDespiteAnUploadInEachPass`.

**Cost:** The response of such a hide may omit the files of a concurrent upload. A publish or a whole list still needs
the version that it has read.
