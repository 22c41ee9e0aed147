# spool_read_error_fails_upload

**Found by** a model-run tester of the core.

**Symptom.** Read errors of the spool gave an upload 500, which no client repeats. Each rerun of `upload` resumed on that gateway.

**Cause.** Only the receiving side knew the spool's errors.

**Fix.** Every failed read of a [spool file](spooled_response_is_not_verified.md) has one error, which gives 503.

**Test.** `TestParserCannotBlameTheFileForAFailedRead` checks the error.

**Cost.** None.
