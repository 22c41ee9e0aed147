# track_upload_is_not_verified

**Found by** a model-run check of the clients.

**Symptom.** `tracks add` stored a body that a proxy had corrupted, and succeeded.

**Cause.** The record has the digest of the title, so the client had nothing to compare.

**Fix.** See [resumed_upload_publishes_mixed_content](resumed_upload_publishes_mixed_content.md). The gateway hashes the track before it edits the title.

**Test.** `TestUploadIsCheckedBeforeItsCommit`, `TestEveryUploadDeclaresItsDigest`.

**Cost.** One more pass over the track on each side. A gateway of v0.6.0 verifies nothing.
