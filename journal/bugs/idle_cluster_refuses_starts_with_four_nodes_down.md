# idle_cluster_refuses_starts_with_four_nodes_down

**Found by** a model-run check of the core.

**Symptom.** With 4 of 12 nodes down and no viewer, every start got 503.

**Cause.** Without viewers the planner reserved for one more pause, and 7 servers have no capacity.

**Fix.** It makes that reserve only with more than 8 servers up.

**Test.** `TestIdleClusterAdmitsStartsWithFourOfTwelveServersDown`.

**Cost.** None.
