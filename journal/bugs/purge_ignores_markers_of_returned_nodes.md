# purge_ignores_markers_of_returned_nodes

**Found by** a model-run check of leads.

**Symptom.** Nodes that had been declared lost returned, and `catalog purge --all` deleted the acknowledged uploads on them.

**Cause.** The command compared files with the catalog, and read no marker.

**Fix.** It runs the rebuild's planner on the markers of the selected IDs, and purges nothing if that would record one of the versions. The error names `catalog rebuild`.

**Test.** `TestVersionWithMarkersOnReturnedNodesIsNotPurged`.

**Cost.** Every storage node reads its marker logs for a purge. `catalog ambiguous` does not, so it still lists such versions.
