# A controller published an outdated roster after an interrupted forced recovery

**Found by** a model-run check of the operator's procedures.

**Symptom.** 16 storage nodes joined 12 others while one metadata member was down. The other members were lost, `catalog recover` was interrupted, and the controller started before the command was repeated.
The rebuild read only the 12 earlier nodes. In two runs, 21 and 16 of 90 acknowledged videos got 404, and health was `ok`.

**Cause.** The members close a shard at its forced start, but only the command marks the rebuild's state as incomplete. In between, `GetRebuildState` reported a complete catalog.
The controller sent the outdated registry to the storage nodes as their roster, in which the later nodes then counted as removed.

**Fix.** `GetRebuildState` reads the state together with shard 0's closure, and returns `ErrShardClosed` instead of a complete state. That also keeps a new controller from starting its maintenance loops.

**Test.** `TestRebuildAwaitsTheNodesThatAnInterruptedForcedRecoveryLacks`.

**Cost.** While only shard 0 is closed, deletes and hides in the other shards can get 503 too. A controller of v0.6.0 lacks the check.

**What failed.** Nothing.
