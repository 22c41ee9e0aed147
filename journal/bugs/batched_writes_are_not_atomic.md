# batched_writes_are_not_atomic

**Found by** a model-run reading of the code.

**Symptom.** An interrupted hide of over 40 versions, or during a rebuild, could apply twice, or get 412 after an effect. A rollback could restore a version that a committed purge had counted.

**Cause.** Each took several transactions, and only one had the receipt.

**Fix.** Nested transactions and one range condition make a hide of up to 2,500 versions and 1 MiB atomic. Beyond that, the batches of the oldest versions come first. They require that the request is unused, and record a partial effect, after which a refusal becomes 409 `outcome_unknown`.
A hide during a rebuild commits with its receipt. A purge of several batches writes `purging/<id>/…` in its first, which rollbacks check and the controller finishes.

**Test.** `TestHideOfManyVersionsIsOneTransaction`, `TestRetryOfAPartlyAppliedEditReportsAnUnknownOutcome`, `TestHideDuringARebuildTakesEffectOnce`, `TestInterruptedPurgeRefusesRollbacksAndIsFinished`.

**Cost.** One more read for each edit. A failed edit beyond the limits may have hidden files in some retained versions.

**What failed.** A condition on every retained record would restart a long hide at each expiry, so each version's writes have their own. `TestRebuildRefusesRetriesOfEarlierTakedowns` used one key for a hide and a delete, and now has two.

`TestInterruptedEditBeyondOneTransactionIsAtomic` is an expected failure. etcd limits a transaction to 1.5 MiB, so a larger atomic edit needs staged patterns that every reader resolves, which was not built.
Sending every edit as one transaction was tried: etcd answered `request is too large`, so such a hide could never succeed. Refusing it beforehand would block the takedown too.

## The deny list

**Fix.** A hide writes only [one list for each ID](../deny-list.md). An edit that must change several versions is one transaction, or gets 409: a publish of a hidden file, and a hide during the upgrade from v0.7.0.

**Test.** `TestHideOfManyVersionsWritesOneMarker`, `TestEditBeyondOneTransactionHasNoEffect`.
