# pattern_count_stops_maintenance

**Found by** a model-run check of assumptions about libraries.

**Symptom.** After one accepted list of 131,073 public file patterns, no file of the shard was deleted, no drain finished and no rebuild completed.

**Cause.** The CBOR decoder refuses by default what its encoder writes: arrays over 131,072 elements, and strings that are not UTF-8.

**Fix.** The catalog, the markers and the view counts decode through `storedcbor`, which has neither limit. Input limits no longer apply to stored patterns. A new list has at most 131,072 patterns, so that v0.6.0 reads it.

**Test.** `TestEveryEncodedValueDecodes`.

**Cost.** A longer list gets 400; it never worked.

**What failed.** Loops that skip an undecodable key were proposed and not built: a drain that skips an ID would finish without that ID's markers.
