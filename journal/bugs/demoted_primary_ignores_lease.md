# A demoted primary gets the default lease

**Found by** the model-run black-box check of the second site.

**Symptom.** With `--lease 5s`, it served a deleted video for an hour.

**Cause.** The fence passed no lease, and `site demote` began a whole one.

**Fix.** The fence passes the mirror's lease, or else the promoted site's. `site demote` takes the lease from the last checkpoint, and counts from that.

**Test.** `TestFormerPrimaryGetsTheLeaseOfItsMirror`.

**Cost.** A primary whose mirror has been down for longer than the lease refuses viewers from its demotion.
