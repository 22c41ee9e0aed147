# restore_refuses_merged_period

**Found by** a model-run tester of the operator's tools.

**Symptom.** A failback intersected two disjoint periods. The export stored the empty result, and every restore of the video got 400.

**Cause.** The restore sent the period to the route for users, which refuses an empty one.

**Fix and cost.** A restore now [adds the record's restrictions as one value](repeated_restore_ignores_takedowns.md). The tester's script failed on v0.8.0, and passes with that. It has no Go test of its own.
