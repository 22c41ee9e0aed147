# console_misreports_upload

**Found by** a model-run check of the console.

**Symptom** A card said "Stored as" for a deleted video, or reported a failure or nothing for a stored one.

**Cause** Any retry adopted a finished upload of an earlier visit, and errors after the last byte counted as failures.

**Fix** A transfer adopts only an upload that it has sent to. A failure or cancellation after the last byte says that the file may be stored, unless the gateway has refused its format.

**Test** `TestOutdatedActions/UnknownOutcome` and `TestStatements/RefusedFile` in `test/console`.

**Cost** None.
