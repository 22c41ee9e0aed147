# interrupted_delete_keeps_premiere

**Found by** a model-run reading of the code.

**Symptom.** If a gateway died right after a delete and nobody retried, the premiere stayed.

**Cause.** Only a delete with retained versions left `deleting/<id>`, and the controller only purged those.

**Fix.** Every delete leaves the key, and the controller runs the same completion as the gateway, for 32 keys at a time.

**Test.** `TestInterruptedDeleteRemovesThePremiere`.

**Cost.** Two reads and one write by the controller for each delete.

**What failed.** Reading the premiere before the commit would miss a concurrent announcement, and make every delete depend on shard 0.
