# A standby missed the purge of an expired version

**Found by** a model-run review of the exemptions of the two sites' checker. No release has the bug.

**Symptom.** A video was replaced, and the new version had not reached the standby when the old one expired on the primary. A purge of the old one succeeded, but the standby served it with a valid lease. So did an undelete after a failover.

**Cause.** [The recorded base](../failback-base.md) tells an expiry from a purge, and the mirror withdrew the standby's current version only for a purge. A purge of an expired version finds nothing, and leaves no record.

**Fix.** Any removal on the primary withdraws that version, as in v0.8.0. A failback still tells the two apart.

**Test.** `TestStandbyServesNoVersionThatWasPurgedAfterItsExpiry` and `TestUndeleteOnAPromotedStandbyServesNoVersionThatWasPurgedAfterItsExpiry` failed before. The checker has no exemption for expired versions.

**Cost.** If a copy lags by more than the retention of replaced versions, the standby refuses the video until it arrives.

**What failed.** The checker reported this in 4 of 200 schedules, and got an exemption because an expiry is no takedown.
