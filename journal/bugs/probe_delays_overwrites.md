# probe_delays_overwrites

**Found by** two model-run testers of the [probe before an overwrite](overwrite_stays_pending.md), which caused it. No release had it.

**Symptom** With one zone of three paused, an overwrite took 2.0 s instead of at most 1.0. For 16 writers of one ID, the median rose from 1.7-8.5 s to 9.5-17.8 s.

**Cause** The probe called only 4 spare nodes, and so waited for its hedge between the read and the transaction.

**Fix** A probe writes nothing, so it calls the whole range at once.

**Test** `TestProbeDoesNotWaitForASilentZone`.

**Cost** Up to 23 more calls without disk I/O for each overwrite.
