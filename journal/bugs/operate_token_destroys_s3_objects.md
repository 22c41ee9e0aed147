# The scope `operate` destroyed S3 objects

**Found by** the black-box check of tokens and limits.

**Symptom.** A monitoring token discarded staged objects, deleted a bucket and changed its quota.

**Cause.** Its list of routes named the buckets' without a method.

**Fix.** It may only list buckets and staged objects. The table in `docs/access.md` names what it had omitted. An audit line now has the query, and so a discard's prefix, and the keys of a DeleteObjects.

**Test.** `TestOperateScopeChangesNoBucket`.

**Cost.** Creating a bucket with rules, or changing its quota, needs a full token.
