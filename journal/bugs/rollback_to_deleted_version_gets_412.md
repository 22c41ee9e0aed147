# A conditional rollback to a deleted version got 412 instead of 404

**Found by** a model-run reading of the catalog, while the fault tests' model of a delete was made atomic.

**Symptom.** Between a delete's commit and the purge of its retained versions, a rollback with `If-Match` got 412. Before the delete it would succeed, and afterwards get 404, so no order of the two requests explained the answer.

**Cause.** `rollBack` checked the precondition before it checked whether the remaining record was deleted, purged or expired.

**Fix.** It checks the precondition last.

**Test.** `TestRollbackAfterAnInterruptedDeleteIsNotFoundDespiteItsPrecondition`.

**Cost.** None.

**What failed.** Nothing. No fault run showed it.
