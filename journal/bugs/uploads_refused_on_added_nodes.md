# uploads_refused_on_added_nodes

The remaining refusal is required, and is now a documented limit. Health is critical meanwhile, and names the new nodes and the remedy.

**Found by** a model-run check of operations.

**Symptom.** Without a controller, 12 nodes were added and the 12 earlier ones set to drain. Uploads then got 503, and took effect.

**Cause.** A new node's markers count only once the controller has put it in the roster, and draining nodes got no markers.

**Fix.** If at least 5 nodes have stored a write's markers but too few of them count, the draining nodes get them too.

**Test.** `TestDrainingNodesStoreMarkersUntilTheRosterHasTheNewNodes`.

**Cost.** One more round of calls for such a write.

While fewer than 5 of the earlier nodes answer, nodes that are added do not count, and writes get 503. A rebuild that read only the earlier nodes would not learn of them, and would lose the writes.
No fix keeps both promises: the at most 4 earlier nodes that know of the new ones may be the 4 that a rebuild may omit, and all others are as if no node had been added.
`TestAddedNodesCountOnceFiveEarlierNodesKnowThem` checks the refusal and its end.
