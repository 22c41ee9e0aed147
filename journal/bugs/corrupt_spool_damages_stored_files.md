# corrupt_spool_damages_stored_files

**Found by** a model-run tester of the core.

**Symptom.** A bit flipped on the spool during a track edit or an S3 commit. The request got 200, and the new version had a corrupt copy of a stored file, under fresh checksums.

**Cause, fix, test and cost.** Those of [spooled_response_is_not_verified](spooled_response_is_not_verified.md). The request now gets 503, and changes nothing.
