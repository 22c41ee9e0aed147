# drain_discards_fallback_markers

**Found by** a model-run check of the fix of [lost_nodes_apply_failed_write](lost_nodes_apply_failed_write.md).

**Symptom.** A hide was acknowledged on 5 nodes that replaced the video's 12 stopped witnesses. The 5 were drained and removed, and the catalog was lost before the witnesses returned.
After the rebuild, on separate processes, the file was public again.

**Cause.** A drain republished markers only to the witnesses that were up, even if a video had none.

**Fix.** Before a drain ends, the next nodes on the ring replace the witnesses that are down, refuse markers or count toward no quorum. A node that joined while most were down also waits for that.

**Test.** `TestDrainPreservesAHideWhileItsWitnessesAreDown` and `TestDrainAwaitsTheMarkersOfANodeThatJoinedDuringAnOutage` failed before.

**Cost.** At a drain, the nodes that are up also receive the markers of the others.

**First uploads.** The controller republishes only videos with public files, retained versions or removals. A first upload whose homes stored no marker was therefore ambiguous once the nodes that had replaced them were removed.
If fewer than 5 homes confirm its marker, or a retry completes it, the gateway now stores an empty list of public files, and sends the markers again before it answers. Every release reads that key and deletes it with its version.
That costs such an upload one transaction and one round of markers. `TestDrainPreservesAFirstUploadWhoseMarkersAreOnFallbackNodes` failed before.

By reading, an overwrite whose homes stored no marker is republished only until 90 days after the expiry of the version that it replaced.

**What failed.** Waiting for 5 witnesses of every video was rejected by reasoning: in a large cluster, no drain would end during the outage of a zone.
For the first upload, requiring markers on 5 homes was tried, and gives the first attempt 503. By reading, the client's retry is then acknowledged on the same nodes, by code that it shares with rollbacks, which may need no home.
Republishing every record would send 12 markers for each video at each drain.
