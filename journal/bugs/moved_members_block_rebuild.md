# moved_members_block_rebuild

**Found by** a model-run check of the operator's tools.

**Symptom.** After all members had been replaced at new addresses, a rebuild stayed at 0%, and running storage nodes counted as down.

**Cause.** A storage node confirms a new incarnation in the catalog, and used the addresses of its start.

**Fix.** Each connection to a member, and each probe for health, reads the address from `identity.json`.

**Test.** `TestRunningClientFollowsAMemberToItsNewAddress`.

**Cost.** One small file is read for each connection attempt and probe.

**What failed.** Reloading only in `catalog.Open` would leave running gateways with the old addresses.
