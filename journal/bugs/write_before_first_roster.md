# write_before_first_roster

**Found by** a model-run check of the journal and the history.

**Symptom.** During a rebuild, a delete was acknowledged with markers only on nodes that no earlier node had in its roster. A further rebuild would not wait for those.

**Cause.** A new incarnation had no roster limit until its controller published a roster, so every node counted.

**Fix.** The roster stores the limit. While the catalog has none, each node returns it with its acknowledgement, and nodes that have no roster at all form no quorum. The rebuild writes the roster and the limit before it opens the catalog.

**Test.** `TestUnlistedNodesAcknowledgeNoDeleteDuringARebuild`.

**Cost.** One more roster write when the limit rises. In a cluster whose nodes never got a roster, deletes and hides get 503 until the rebuild ends.

Every node still counts in a new cluster until its controller has listed 12, and while the nodes that answer include one of v0.6.0 and none with a roster.
