# Health was ok after an election while a video was unreadable

**Found by** a model-run check of operations.

**Symptom.** For 5 s after a controller's restart, health was `ok` and no video was at risk, with 5 homes of a video down.

**Cause.** A new leader counts a node as available until it has been silent for 5 s, and did not mark those counts as stale. Health ignored stale counts while the catalog had a majority.

**Fix.** The counts are stale while any storage node has not been classified, and stale counts are a warning.

**Test.** `TestCountsAreStaleUntilEveryNodeHasBeenPolled`.

**Cost.** A warning until the next scan, after an election with a node down and after a node's return.

**Limit.** Files that are missing on a running node are counted only after the new leader's audit of that node. `unaudited_nodes` shows that, and health does not.
