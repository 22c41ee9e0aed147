# repeated_delete_loses_token_on_standby

**Found by** a model-run tester.

**Symptom.** One token deletes a video twice between two runs of the mirror. After a failover, `undelete --deleted-by` does not select it.

**Cause.** A snapshot named no deleter if the last delete had found no video, so the standby recorded the mirror's token.

**Fix.** It names the deleter if all deletes of the entry have one token.

**Test.** `TestStandbyKeepsTheTokenOfARepeatedDelete`, and the script. **Cost.** None.
