# A failback serves a version that the former primary has deleted

**Found by** the model-run black-box check of the second site.

**Symptom.** Both sites served its MP4 link and its streams.

**Cause.** The promoted site had replaced it, and the trash took only whole videos. The following mirror took the retained version for an undelete.

**Fix.** The merge and the mirror [move single versions](../failback-base.md#design) to the trash.

**Test.** `TestResultOfAFailbackDependsOnNoClock`, and `checkRetainedVersions` in the seeded histories.

**Cost.** The trash may have several entries of one video.
