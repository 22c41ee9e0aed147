# waiting_import_undoes_hide

**Found by** a model-run check of the clients.

**Symptom.** A file was hidden while `import --replace --public` waited for a cluster that refused uploads. The import then stored the title, and the file was public again.

**Cause.** It looked for hidden files once, and then retried its upload for up to 6 hours. A hide keeps the version, so `If-Match` still held.

**Fix.** The upload has the revision of that listing in `If-Public-Revision`, which its commit checks.
The commit reads the patterns before the upload's intent, so that a repetition is never refused after it has taken effect.

**Test.** `TestUploadWithAPublicRevisionUndoesNoConcurrentHide`, `TestImportReplacesOnlyThePublicFilesThatItHasChecked`, `TestUploadIsCheckedBeforeItsCommit/public_revision`.

**Cost.** One header, and one read in such a commit. The title also fails after a concurrent publish or conversion, until the next run. A gateway of v0.6.0 ignores the header.
