# The oldest storage nodes block a change of members

Fixed.

**Found by** the black-box check of large clusters.

**Symptom.** With the 8 oldest of 60 storage nodes down, a change of members never began.

**Cause.** The plan had to be recorded on half of every prefix of the nodes, because an old disk asks only the nodes that it knows.

**Fix.** A majority of the present nodes suffices. A disk with a shorter list lacks a registration, whose revision the nodes now store.

**Test.** `TestPlanIsRecordedWithoutTheOldestNodes`.

**Cost.** If a majority of an old disk's nodes has been down since before the next node was added, that disk opens until another node answers.

**What failed.** Letting the plan change the registry's key too, for the nodes that miss it. A restore then refused an empty catalog that had been spread over more members.
