# failback_after_rebuild_removes_s3_keys

**Found by** a model-run tester, who ran the same histories with and without rebuilds.

**Symptom** A video's entry was deleted through S3. After a switch there and back and a rebuild, the next mirror run ended its other keys.

**Cause** The other site stores its copy of a delete with a higher order. Without the mirrored orders, the estimated merge took that for a second delete.

**Fix** The merge keeps the local order if both trashes have an entry with the same time of deletion, and the former primary has not deleted the ID since.

**Test** `TestEstimatedFailbackReturnsNoDeleteToItsOrigin`, and the script of this name.

**Cost** None.
