# health_omits_replaced_catalog

**Found by** a model-run check of the operator's tools.

**Symptom.** A cluster was installed again with its old credentials. Every upload got 503, and health was `ok`.

**Cause.** The fix of [blank_nodes_open_empty_catalog](blank_nodes_open_empty_catalog.md) keeps such a catalog closed with the error for too few storage nodes. Health ignores that error, because it counts the nodes itself.

**Fix.** A replaced catalog has its own error, which is a critical condition and names the remedy.

**Test.** `TestHealthIsCriticalWithAReplacedCatalog`.

**Cost.** None.
