# pending_write_blocks_drains

**Found by** the black-box check of the catalog.

**Symptom.** With 28 of 41 nodes dead and one overwrite pending, no drain ended, so the nodes could not be removed, and the write stayed pending for good.

**Cause.** A drain waits for the publisher, whose scan read each video as a client does, and so first tried to publish its pending write. That write waited for the dead nodes.

**Fix.** The scan publishes nothing. Repeating the markers of a committed write is no different from an interrupted publication, and the pending key still sends the write to the ring that is current then.

**Test.** `TestPendingWriteDoesNotStopTheScanOfADrain`, which failed before.

**Cost.** One more read for each shard and scan.
