# An unreadable certificate stopped running nodes

**Found by** a model-run check of operations.

**Symptom.** After `sudo vodstore credentials renew`, every upload got 503.

**Cause.** The new file belonged to root, and each handshake failed although the valid keys were in memory.

**Fix.** The renewal [keeps the owner](rotation_as_root_keeps_token.md). A handshake uses the last valid keys while those on disk cannot be loaded. The expiry metric is 0 meanwhile, so `CertificateExpiring` fires.

**Test.** `TestUnreadableCertificateKeepsThePreviousOne` in `credentials`.

**Cost.** None. The peer connections of etcd read the files themselves, so they have no such fallback.
