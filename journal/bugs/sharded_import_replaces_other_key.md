# sharded_import_replaces_other_key

**Found by** a model-run check of earlier leads.

**Symptom.** `show/ep1.m3u8` and `show-ep1.mp4` were in different shards with their own work directories, and one replaced the other's video.

**Cause.** A replacement without a receipt was checked only against the keys of its shard.

**Fix.** Before such replacements, a shard walks the whole source for other keys with their IDs.

**Test.** `TestAccess/Import/OtherShard`.

**Cost.** A shard that has such a replacement lists the whole source and reads its playlists.
