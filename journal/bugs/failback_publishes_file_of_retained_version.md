# A failback publishes a file of a retained version

**Found by** the model-run black-box check of the second site.

**Symptom.** The former primary's publish also applied to a version that only the promoted site had.

**Cause.** The merge took its deny list without the exclusions that a publish adds to the other versions.

**Fix.** Each hide that the merged list ends becomes an exclusion in the versions that the publishing site has not had, in both directions.

**Test.** `TestFailbackPublishesNoFileOfAVersionThatThePublishHasNotSeen`.

**Cost.** None.
