# The owner of the credentials could not rotate a secret

**Found by** a model-run check of the operator's procedures.

**Symptom.** With group-readable files after `chown -R USER`, which leaves the group `root`, that user's `credentials rotate` and `renew` failed with "operation not permitted". They worked in v0.6.0.

**Cause.** The fix of [rotation_as_root_keeps_token](rotation_as_root_keeps_token.md) gives the new file the old one's group, which only a member of that group may do.

**Fix.** That failure is ignored if the file is readable by all. Otherwise the command still fails, because [another group would change its readers](rotation_changes_group.md).

**Test.** `TestOwnerOutsideTheGroupEditsAFileUnlessTheGroupNeedsIt`.

**Cost.** In that case the file gets the user's own group, as in v0.6.0.
