# A removed member's alarm keeps a shard full

Fixed.

**Found by** the black-box check of the operator's tools for metadata. It saw this only on a build with a small quota.

**Symptom.** After a full shard had been compacted, deletes still got 503 if a member had been removed meanwhile.

**Cause.** Each member cleared only its own NOSPACE alarm.

**Fix.** The leader clears the alarms of IDs outside the configuration.

**Test.** `TestAlarmOfARemovedMemberIsCleared`.

**Cost.** None.
