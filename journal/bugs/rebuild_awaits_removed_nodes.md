# A rebuild waits for nodes that were just removed

Fixed.

**Found by** the black-box check that followed up earlier fixes.

**Symptom.** The catalog was lost within a second of `node remove`. Its rebuild waited for the removed nodes until `declare-lost`.

**Cause.** Only the controller's next roster told the storage nodes of a removal.

**Fix.** Before it answers, the gateway adds the retirement to the rosters of at least 5 nodes, if so many answer.

**Test.** `TestRebuildDoesNotAwaitRemovedNodes`.

**Cost.** A removal takes 12 more calls, and up to 5 s while nodes are silent. Nodes of v0.8.0 lack the procedure, and wait for the controller.
