# A revoked token completed a write that it had opened

**Found by** a model-run check of the rotation of secrets.

**Symptom.** A client sent the headers of a write, and its body 6 s after the revocation of its token. A `PUT` and a tus `PATCH` replaced a video, and a `PUT` of public files
published a private one. By reading, a slow upload could stay open for days. v0.6.0 has the bug too.

**Cause.** `authorizeAPI` checked the token once. Only a download checked it again.

**Fix.** Each read of a write's body repeats the check, and drops its bytes if that fails. The response is 403.

**Test.** `TestRevocationEndsOpenWrites`.

**Cost.** A rotation's `retire` ends the uploads that still use the old token; a tus upload can resume with the new one. A write whose whole body arrived before the revocation completes.

**What failed.** Nothing.
