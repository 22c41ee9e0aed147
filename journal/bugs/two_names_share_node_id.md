# two_names_share_node_id

**Found by** a model-run check of suspected causes.

**Symptom.** Two storage nodes ran with one ID, and only one was listed.

**Cause.** The uniqueness of an ID was checked outside the registration's transaction.

**Fix.** A new registration also writes `c/node-id/<ID>`, on the condition that it is unchanged. A condition on the whole registry would make all nodes conflict after a rebuild without a backup.

**Test.** `TestConcurrentRegistrationsNeverShareAnID`.

**Cost.** One key for each registration, until the next incarnation.
