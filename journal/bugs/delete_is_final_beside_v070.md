# A delete is silently final beside a node of v0.7.0

Fixed.

**Found by** the black-box check of recorded histories.

**Symptom.** While one stopped gateway of v0.7.0 was registered, a delete got 204, and the undelete 404.

**Cause.** The delete fell back to an erasure, because that release cannot read the trash.

**Fix.** It gets 409, which names the remedy. A rolling upgrade from v0.8.0 never meets this state.

**Test.** `TestDeleteThatTheTrashCannotTakeIsRefused`.

**Cost.** Beside such a node, only a gateway with `--trash-retention 0` deletes.
