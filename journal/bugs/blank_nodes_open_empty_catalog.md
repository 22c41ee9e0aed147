# blank_nodes_open_empty_catalog

Open, for 12 or more blank nodes.

**Found by** a model-run reading of the fix of [running_gateway_empty_catalog](running_gateway_empty_catalog.md).

**Symptom.** After a loss of the catalog and before the restore, a gateway that started beside 5 blank storage nodes answered 404, and confirmed deletes that had no effect.

**Cause.** Five registrations counted as proof of a new cluster.

**Fix.** Partial. An empty catalog needs 12, without which no video can be stored. Twelve blank nodes, blank members and a new gateway have exactly the state of a new cluster, which must answer.
Only an intact node or the operator's command can reveal the loss.

**Test.** `TestEmptyCatalogAnswersOnlyOnceItHasStorageNodes`. `TestLostCatalogAnswersNoLookupBesideTwelveBlankNodes` is an expected failure.

**Cost.** A new cluster of 5 to 11 storage nodes answers lookups and listings with 503.

**What failed.** `catalog init` cannot record that a cluster is new, because the documented restore runs it too.
Two more designs were rejected, and not built. A file in the gateway's spool or credentials could record that the cluster had videos, but a new gateway lacks it, and a cluster that was emptied on purpose would get 503 for good.
Refusing lookups and deletes until the first upload would stop every client that checks an ID before it uploads, and one upload to the blank nodes would end the refusal.
