# Health did not name a shard at its quota

**Found by** a model-run check of the core, with [full_shard_stops_restarted_storage_nodes](full_shard_stops_restarted_storage_nodes.md).

**Symptom** While a full shard refused every write, health had only a warning about the controller.

**Cause** Only a metric had etcd's alarm.

**Fix** A member's status has the alarm, and so has the probe of an external etcd. Health is then `critical`, and names the shard and the procedure.

**Test** `TestHealthIsCriticalWithAFullShard`, `TestProbeOfExternalEtcdReportsItsQuotaAlarm`, `TestRestartClearsQuotaAlarm`.

**Cost** None.

**What failed** The status cannot ask etcd for its alarms, because their mutex is held during a write to the database, which may hang. It reports the last periodic check.
