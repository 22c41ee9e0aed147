# large_publish_stops_purge_events

**Found by** the black-box check of the system's size.

**Symptom.** After one publish on videos with thousands of versions, the shard posted no purge event again. Health was `ok`, and nothing was logged.

**Cause.** A claim was bounded by 16 writes, each of which can have 2,500 notices. etcd refused that transaction at every poll, and the hook discarded the error.

**Fix.** A claim is bounded by notices. Each loop of the hook logs its first failure. Health and a metric show the age of the oldest undelivered event, which they read from the catalog, so every gateway reports the same whatever the cause is.
Before the controller trims the change log, it moves the unclaimed notices to the queue. They were lost with their entries.

**Test.** `TestEditsOfThousandsOfVersionsDoNotStopTheEvents` and `TestEventOutlastsItsEntryOfTheChangeLog` failed before. `TestHealthReportsTheOldestUnpostedEvent` covers the new warning.

**Cost.** A gateway with a hook makes up to three more reads of each shard every 5 s. A queued notice has one more field, which v0.8.0 ignores.

**What was rejected.** Keeping the log until the hook has read it: a cluster that gives up its hook would never trim again.
