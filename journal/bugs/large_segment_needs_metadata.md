# A segment over 16 MiB needed metadata on every gateway but its owner

**Found by** a model-run check of history.

**Symptom.** With metadata down, a segment of 18 MiB got 503 from one gateway while the owner served it.

**Cause.** The owner declined every request for several objects, so that the sender would not hold a whole rendition.

**Fix.** It accepts a range that lies within one segment, up to the 128 MiB of the largest object.

**Test.** `TestSegmentOfSeveralObjectsIsRelayedWithoutMetadata` in `test/cluster`.

**Cost.** The sender holds such a segment whole, within its limit on reads.
