# rebuild_takes_expiry_for_purge

**Open. Found by** a model-run tester who read the markers, and reproduced on the rebuild's fixture.

**Symptom.** After a rebuild without a backup, an expired version counts as purged. By reading, a failback then withdraws a video that the other site has rolled back to it, and a restore withdraws or purges its copy.

**Cause.** The marker of a removal does not say whether it was an expiry.

**Attempt.** None was built. Taking an unknown removal for an expiry would undo purges. A fix needs the kind in the marker, and a rebuild in which a later purge of the expired version wins.

**Test.** `TestRebuildDistinguishesAnExpiryFromAPurge` is expected to fail.
