# slow_open_outlasts_takedown

**Found by** the recorded history's check.

**Symptom.** A gateway was paused for 13 s while it opened a version. Requests that arrived then got segments of a video that had been deleted or withdrawn meanwhile.

**Cause.** They joined the shared load, and inherited its old lookup. Only a version that was already open was checked against the takedowns.

**Fix.** A version records the time of the lookup that opened it. Once that is over a second old, the opening request needs the same evidence as any other.

**Test.** `TestRequestThatJoinsASlowOpenSeesALaterDelete`, which fails without the check.

**Cost.** After a slow open, a request can wait 1 s for a poll, or get 503 without one.

**What was rejected.** Checking after every open. A fresh lookup is evidence itself, and a gateway that has just started in an outage of metadata would refuse streams until its first poll of the storage nodes.
