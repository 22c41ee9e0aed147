# A failback keeps an undeleted version that was never copied

**Found by** the seeded histories, with a mix of mostly deletes, undeletes and withdrawals.

**Symptom.** A version was deleted before its copy. Both sites were promoted in turn, the first undeleted it, and the second deleted the ID. The failback served it and reported a conflict, where the manual says that the delete applies.
The same runs showed that a delete and an undelete on the former primary, beside a delete on the new one, were dropped without a conflict.

**Cause.** The merge took each version that [the base](../failback-base.md) lacks for a later upload. The report did not count a delete that an undelete had followed.

**Fix.** A version that was created before the base's delete counts as one of the base. The second case is reported.

**Test.** The cases `undelete of an uncopied version` and `undelete beside a delete` of `TestFailbackKeepsWritesAndTakedowns`.

**Cost.** None.
