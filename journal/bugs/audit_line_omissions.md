# Audit lines were missing, or named the wrong video

**Found by** a model-run check of access.

**Symptom.** A write that the rebuild gate refused logged nothing. One outside its scopes had no video, or the one in a forged `Upload-Metadata`, as did a tus `PATCH`.

**Cause.** The gate preceded the audit, and the video came from the routing or else from a header.

**Fix.** The gate follows authorization. The video comes from the path or from the stored upload, and from the header only for a creation.

**Test.** `TestSecretsAndAuditLog` in `test/cluster`.

**Cost.** One small file read for each tus write.
