# purge_stops_at_purged_version

**Found by** a model-run tester of the command-line client.

**Symptom.** `vodstore purge ID V1 V2` failed at a V1 that was already purged and left V2, so an interrupted command could not be repeated.

**Cause.** The loop returned at the first absent version.

**Fix.** It purges the others, and then fails and names the absent ones, which may be mistyped.

**Test.** `TestPurgeContinuesAfterAVersionThatIsGone`, which failed without the fix.
