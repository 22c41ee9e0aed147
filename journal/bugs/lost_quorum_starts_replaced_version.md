# A gateway that is cut off with retired nodes starts a replaced version

Fixed.

**Symptom.** A gateway without metadata is cut off together with storage nodes that the other side retires while they run: all but 4 nodes, or over 8 of a video's range. It starts the old version of a replaced video for up to 24 hours.

**Cause.** Only takedowns counted the retired nodes whose answers such a gateway may still accept. Other writes ignored them.

**Fix.** A new version counts them in its range too. If they alone may form a quorum, an upload, rollback, undelete or adoption is refused before its commit, until they return or their lease has ended. A first upload after a delete now reaches its range too, since that delete may be unacknowledged.

The retired nodes come from the registry's watcher, so a write needs no read of shard 0. A process reads them once more before it first accepts a rebuilt catalog, because its watcher may lag.

| Option | Why not |
| --- | --- |
| Leave the write pending | Its video, the listing and backups would get 503 for 25 hours. |
| Exempt first uploads | The new catalog may have lost the ID that the gateway still starts, and a gateway's 404 would be wrong too. |
| A lease of minutes for starts | It ends starts in every long outage of metadata. |
| An operator's assertion that the nodes are stopped | It can be false, like the declaration. |

**Wrong guess.** At first every write waited for those nodes. In seed 43967 of the model test, a hide then stayed pending, and its video got 503 for 25 hours.

**Cost.** With at most 4 surviving nodes, uploads get 503 for 25 hours. No earlier video is readable then, so the library can be stored in a new cluster at once. The loss of about half of a large fleet refuses overwrites in some ranges for the same time, as it already did deletes. An overwrite that was already pending stays so.

**Tests.** `TestOverwriteDoesNotEscapeAQuorumOfRetiredNodes`, `TestUploadIsRefusedWhileLostNodesMayFormAQuorum`.
