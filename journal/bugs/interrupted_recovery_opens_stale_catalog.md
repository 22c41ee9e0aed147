# Members that restarted during a forced recovery served an outdated catalog

**Found by** a model-run check of the core, from an earlier reading of the code.

**Symptom.** All metadata members were killed a few milliseconds after the election of `catalog recover`, and restarted. An acknowledged upload got 404 and a deleted video started, until the command was repeated.

**Cause.** A replica closes its shard up to 200 ms after the election, and kept the request to do so only in memory. The empty members had already received the survivor's log, so they restarted as an intact majority.

**Fix.** A member syncs the request to `shard-NNN.recovery` before it answers, loads it at its start, and removes it once the shard is closed.

**Test.** `TestForcedRecoveryClosesShardsAfterARestart`.

**Cost.** Restarting the members no longer cancels a forced recovery that they have accepted. The command must be repeated, even if the lost members return. v0.6.0 ignores the file.
