# An upload with one bound removed the other

**Found by** the black-box check of an operator's workflows.

**Symptom.** `upload --available-until` released a scheduled video at once, and `--available-from` revived an expired one. The output mentioned no availability.

**Cause.** An upload's bounds replaced the whole period.

**Fix.** The commit replaces only the bounds that the upload names (`Period.ReplaceBounds`), for `PUT` and tus alike. If the period would be empty, it gets 409. The command prints the resulting availability, and skips identical bytes if the named bounds are equal. A restore names both bounds of its temporary period.

**Test.** `TestAvailability`, which had asserted the removal.

**Cost.** An upload can no longer remove a bound; `availability` does. A gateway of v0.8.0 still replaces both.
