# A gateway at its limit on open files kept admitting

**Found by** a model-run check of playback.

**Symptom.** After a failover to a gateway with 500 descriptors, 160 of 597 starts timed out, and admission refused none.

**Cause.** Admission knew only processors, memory and disks.

**Fix.** A gateway refuses starts, and closes their connections, while over 80% of its limit is in use. It counts all descriptors once a second.

**Test.** `TestGatewayKeepsItsLastDescriptorsForRunningStreams`, and the script.

**Cost.** A fifth of the limit serves only running streams. Those that fail over are never refused, so they can still exhaust it until enough have ended. Without `/proc` there is no check.
