# After a switch, an undelete restores an older version

Open.

**Symptom.** A version is uploaded and deleted between two runs of the mirror. An undelete on the promoted standby restores the previous version. The later one is in the trash of the former primary.
If it is another video with the ID, and the previous one was withdrawn, that withdrawal also reaches it after a switch back.

**Cause.** The mirror copies no bytes of a deleted video.

**Attempt.** A snapshot now names the version that an undelete restores, and the receiver makes that its entry if it has the bytes. That fixes a rollback before the delete (`TestUndeleteAfterASwitchKeepsARollback`), but not an upload.
The first version also replaced an entry that the sender lacks. The failback then restored the older version on both sites, and seed 218 of the histories lost a version that only this trash kept.

The copy of the bytes was not built. The mirror's route would have to serve a deleted video, which no route does, and a delete could then no longer end a transfer.

**Test.** `TestUndeleteAfterASwitchRestoresTheLastVersion` and `TestUndeleteAfterASwitchKeepsTheReleaseOfAnUncopiedVideo` are expected to fail.
