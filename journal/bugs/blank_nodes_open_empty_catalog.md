# blank_nodes_open_empty_catalog

Closed by [creation permits and `catalog init --restore`](../explicit-identity.md#catalogs), which replace the initialization record described below. `TestLostCatalogStaysClosedBesideTwelveBlankNodes` replaces the expected failure.

**Found by** a model-run reading of the fix of [running_gateway_empty_catalog](running_gateway_empty_catalog.md).

**Symptom.** After a loss of the catalog and before the restore, a gateway that started beside 5 blank storage nodes answered 404, and confirmed deletes that had no effect.

**Cause.** Five registrations counted as proof of a new cluster.

**Fix.** Partial. An empty catalog needs 12, without which no video can be stored.

`catalog init`, and a member that serves, also write an initialization record to the credentials directory, which outlasts the data directory. A `catalog init` that finds it marks the new data directory as a replacement.
Before a client opens an unused catalog, it asks all members, and needs a majority of answers. One replacement keeps the catalog closed until a restore or rebuild begins.

The rest cannot be fixed. Blank nodes, an empty store and credentials without a record are exactly the state of a new cluster, which must answer. Only an intact node or the operator's command can reveal the loss.
The shipped unit makes `/etc` read-only, so its members have a record only if this release has run their `catalog init`.

**Test.** `TestEmptyCatalogAnswersOnlyOnceItHasStorageNodes`, `TestOnlyASecondDataDirectoryIsAReplacement`, and `TestBlankNodesDoNotOpenAReplacedCatalog`, which failed before.
On separate processes, a lookup, listing, delete and upload got 404, 200, 204 and 201 before the record, and 503 with it. `TestLostCatalogAnswersNoLookupBesideTwelveBlankNodes`, with an external etcd, is an expected failure.

**Cost.** A new cluster of 5 to 11 storage nodes answers lookups and listings with 503. An installation that starts again on empty metadata directories needs new credentials.

**What failed.** A first version kept every blank node from registering in a replaced catalog. That changed the documented handling of such nodes, and is not needed to keep the catalog closed.
Two more designs were rejected, and not built. A file in the gateway's spool or credentials could record that the cluster had videos, but a new gateway lacks it, and a cluster that was emptied on purpose would get 503 for good.
Refusing lookups and deletes until the first upload would stop every client that checks an ID before it uploads, and one upload to the blank nodes would end the refusal.
