# After a switch, an undelete restores an older version

Open.

**Symptom.** A version is uploaded and deleted between two runs of the mirror. An undelete on the promoted standby restores the previous version. The later one is in the trash of the former primary.

**Cause.** The mirror copies no bytes of a deleted video.

**Attempt.** None. A fix must copy the last entry of the trash, with a commit order above the standby's entries and below its delete, which a rebuild relies on.

**Test.** `TestUndeleteAfterASwitchRestoresTheLastVersion` is expected to fail.
