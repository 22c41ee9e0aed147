# A standby never gets a lost video again

**Found by** the model-run black-box follow-up check.

**Symptom.** With 5 fragments lost on the standby, `--compare` and `--wait-mirrored` succeeded, and nothing copied the video.

**Cause.** A version counted as missing only if it had no record.

**Fix.** With `--follow` or `--compare`, the mirror reads the target's versions at risk every 5 s, and sends the unreadable ones with their snapshots. A new copy replaces the record once it is durable. The transfer counts as pending meanwhile.

**Test.** `TestMirrorCopiesAgainWhatTheStandbyCannotRead`, `TestStandbyRecoversLostVersionsAndItsCatalog`.

**Cost.** The scope `mirror` may list videos at risk. An outage of 5 homes on the standby causes copies too. A request for a purged version now costs a lookup, as one for the trash does. Damage that the standby's controller has not found is not copied.

**What failed.** On a former primary the streams name its own version, which every gateway refused for good after the replacement. A gateway now looks for a later copy of a removed version.
