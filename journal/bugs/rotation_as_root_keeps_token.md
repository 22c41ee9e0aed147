# A rotation by root left the retired token valid

**Found by** a model-run check of operations.

**Symptom.** All three steps exited with 0, the retired token still got 200, and health was `ok`.

**Cause.** The replaced file belonged to root, and a gateway keeps the content of a file that it cannot read.

**Fix.** Every write to the credentials keeps the owner, and a new file gets that of its directory. A file can also be copied into place as root, so each gateway reports a failed reload to the controller, and health names it.

**Test.** `TestEditsByRootKeepTheOwner` in `credentials`, and `TestSecretsAndAuditLog` in `test/cluster`.

**Cost.** One field in the gateway report. An unreadable file still keeps its previous secrets, because refusing all would end every stream.
