# overlapping_import_undoes_delete

**Found by** a model-run check of the clients.

**Symptom.** A slow import stored a video that another run had stored, and an operator had deleted, during its download.

**Cause.** It looked for a delete only before the download, and `If-None-Match: *` accepts a deleted ID.

**Fix.** The commit checks `If-Not-Deleted`. For gateways of v0.6.0, `import` also repeats the lookup before the upload.

**Test.** `TestAccess/Import/DeleteDuringTransfer`, `TestUploadIsCheckedBeforeItsCommit`.

**Cost.** One header and one lookup for each upload.
