# restore_drill_fences_production

**Found by** a model-run check of operations.

**Symptom.** A controller that ran on a test restore of a backup deposed the production controller on every node, until the nodes were restarted.

**Cause.** The backup has the nodes' addresses, and they accepted any later incarnation.

**Fix.** A storage node or gateway accepts a later incarnation only once its own catalog has reached it. To the other controller it is down.

**Test.** `TestControllerOfAnotherCatalogIsRefused`, for both roles.

**Cost.** One read for each node and recovery. A running node that cannot reach the metadata members counts as down in the rebuild.
