# A rebuild shortens the retention to 7 days

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** With a retention of 60 days, a version that was replaced after the backup expired in 7. So did a video that was deleted during a repeated rebuild, which also lost its deleter.

**Cause.** No marker has the expiry of a replaced version, so the rebuild used a constant.

**Fix.** Gateways register their retention, and the rosters carry it. A recovered version stays for that time after its video's last write. `adopt` and `salvage` use it too. The marker of a delete during a rebuild has its actor.

**Test.** `TestRebuildKeepsALongRetention`.

**Cost.** A registration, a roster and that marker have one more field, which v0.8.0 drops. A retention that was lowered after a write applies to it after a rebuild, down to 7 days.
