# A failback destroys the version of an unmirrored rollback

**Found by** the model-run black-box check of the second site.

**Symptom.** No site had the former primary's current version, although the promoted site had written nothing.

**Cause.** The promoted site's copy had expired, which was recorded like a purge.

**Fix.** [The recorded base](../failback-base.md) has the purges of clients, and a removal records an expiry. Even after a purge, the version is copied, and the video is withdrawn.

**Test.** `TestResultOfAFailbackDependsOnNoClock`, `TestSeededHistoriesOfOneVideo`.

**Cost.** That of [the base](../failback-base.md#cost).
