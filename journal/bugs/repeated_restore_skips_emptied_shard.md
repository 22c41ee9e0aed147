# repeated_restore_skips_emptied_shard

**Found by** a model-run check of the operator's tools.

**Symptom.** Shard 1 of an external etcd lost its data after a restore. A second `catalog restore` printed "Restored 20 videos", but wrote nothing. The rebuild recovered the videos from markers; what only the backup has was not restored.

**Cause.** The command recognized its own completed restore by shard 0 alone.

**Fix.** Every shard must be in the rebuild's incarnation. Otherwise the command fails, and asks for an empty catalog.

**Test.** `TestRepeatedRestoreRefusesAnEmptiedShard`.

**Cost.** One read of each shard. The check needs the controllers to be stopped, as the procedure says, because a running one gives an empty shard that incarnation.
