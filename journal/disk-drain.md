# Draining one disk

**Problem.** Converting a fleet to LUKS must empty every disk once. Draining a node moves all of its disks over the network, and unmounting one disk leaves its videos a fragment short until they are decoded again.

| Option | Verdict |
| --- | --- |
| The controller moves the disk's copies to other nodes | It needs each disk's keys in the controller, a scan for their records, and a transaction for each copy. It would also work on a full node. |
| **The node moves them to its other disks** | Chosen. Records name nodes and not disks, so neither the catalog nor the network takes part. A node without the room is refused, and drained whole. |

Writing a key that exists on another disk already replaced it durably, so a move is a verification whose blocks go to a writer. Moves of replicas within an arena now use the same code.

| Detail | Reason |
| --- | --- |
| The path is in the node's registration, not in a file on the disk | A read-only disk is the likeliest to be drained. The operator therefore has to end the drain. |
| The API has a route of its own | A gateway of v0.7.0 would ignore a parameter of the node's drain, and drain the whole node. |
| The modification time is copied | It decides between ambiguous versions. |
| The marker log is copied | The controller sends a new disk only the markers that its node witnesses. A repaired copy gets its marker from the pull, and a moved one would have had none. |

**Not tested:** a real dm-crypt device, because the kernel had no device mapper. The check follows sysfs, and its test uses a mock of that tree.
