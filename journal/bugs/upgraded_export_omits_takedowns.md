# upgraded_export_omits_takedowns

**Found by** a model that ran a rolling upgrade from v0.8.0 with an export.

**Symptom.** A video was hidden or withdrawn and then deleted under v0.8.0's exporter. After the upgrade, the exporter and `mirror verify` succeeded. In a restored cluster, a new upload of that ID played and served the hidden file.

**Cause.** v0.8.0 exports no takedowns of deleted videos, and the new exporter continued from its cursor. The mirror to a standby already compared all videos in that case.

**Fix.** A checkpoint without a cluster ID, which only v0.8.0 writes, starts a comparison.

**Test.** `TestRepeatedRestoreFollowsTheExport/a_checkpoint_of_v0.8.0_starts_a_comparison` failed without it. The script passes.

**Cost.** One comparison of all videos after the upgrade. It copies no unchanged video.
