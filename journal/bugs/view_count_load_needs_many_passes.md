# view_count_load_needs_many_passes

**Found by** a model-run tester of the fix of [new_cluster_loses_capacity](new_cluster_loses_capacity.md), which caused it. No release had it.

**Symptom** After view counts with another ranking were loaded, each pass replaced 2 to 3% of the replicas, and idle disks then waited for the next. 4,000 videos took 135 s. A large catalog has 30 minutes between passes.

**Cause** The limit on removals, which protects saturated disks, applied to every pass.

**Fix** It applies neither to disks that are less than about 40% busy, nor to the first pass after a load of view counts.

**Test** `TestIdleDisksAndLoadedCountsReplaceReplicasInOnePass`. In the script, 2,000 videos took 11 s without a pause.

**Cost** View counts that are loaded during an overload remove the outranked replicas before their successors exist, as in v0.8.0.
