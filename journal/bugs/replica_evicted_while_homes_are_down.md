# Uploads evicted the last readable copy of a video

**Found by** the black-box check of disks and repair.

**Symptom** A video with 5 homes down played from its read replicas. After 55 uploads it had none, and did not play.

**Cause** A node retired replicas without knowing the state of their homes, for space and for a disk drain. The controller's removal knew the nodes that were down, but not the copies that were missing or corrupt.

**Fix** Before it retires a referenced replica, a node asks the homes, and needs 8 that have their copy in the index, on an available disk and without known damage. A disk drain moves a replica that it cannot retire. `Mover.RemoveExtra` applies the same rule with the controller's record.

**Test** `TestReplicaIsRetiredOnlyWhileItsHomesAreReadable`, which failed without the fix, `TestReplicaIsKeptWhileFiveHomesAreMissing` and `TestReadOnlyDiskIsDrained`. The script passes.

**Cost** Each evicted replica takes one more read of the catalog and 12 calls without disk access, and each batch one listing of the nodes. A full node refuses a write instead of evicting such a replica, although it reports that space as free. A home of v0.8.0 does not report known damage in this call.

**What failed** Nothing that was run. The controller's list of nodes that are down would have been cheaper, but eviction must work without a controller.
