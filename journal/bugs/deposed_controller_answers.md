# deposed_controller_answers

**Found by** a model-run check of operations.

**Symptom.** A leader that was cut off from metadata gave half of all status answers after its successor's election, and reported a node in use as `drained`.

**Cause.** Only the catalog could end a term, and gateways took the first answer.

**Fix.** Gateways send their newest fence with each call. A leader that sees a newer fence there, or is refused by a storage node, ends its term unless the catalog confirms it. The confirmation keeps a fence of a lost catalog from deposing every leader. A sole leader's registry can be stale too, so a gateway checks `drained` against the catalog.

**Test.** `TestLeaderAnswersACallerWithANewerFenceOnlyIfTheCatalogConfirmsIt`, `TestLeaderWithoutCatalogEndsItsTermWhenANodeRefusesItsFence`, `TestOnlyTheCatalogDeclaresANodeDrained`.

**Cost.** One header, and one catalog read for a list of nodes that has a drained one.
