# The space alert ended when the last node filled up

**Found by** the black-box check of the operator's workflows.

**Symptom** `VodstoreTooFewNodesHaveSpace` fired with 11 or 1 nodes with space, and resolved with 0.

**Cause** `count` of an empty vector has no result.

**Fix** The rule sums a boolean comparison.

**Test** `TestEachAlertFiresOnlyForItsCondition` gives every alert inputs that must fire it and one that must not, with promtool. Only this alert failed it. The script passes.

**Cost** None.

**What failed** Nothing that was run.
