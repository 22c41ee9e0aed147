# dash_starts_exhaust_memory

**Found by** a model-run check of the media formats.

**Symptom.** 32 DASH starts took a gateway with 256 MiB to 1,477 MiB.

**Cause.** Each read and copied its whole first segment outside every budget.

**Fix.** `probeStart` uses the first 256 KiB, large objects are not copied, and `references.Memory` bounds their reads. The peak is 76 MiB. The first two steps alone left 572 MiB, because an object is read whole.

**Test.** `TestMPDNeedsOnlyTheStartOfASegment`, `TestOnlyLargeObjectsWaitForMemory`.

**Cost.** The first DASH starts of packages with large segments wait for each other, and get 503 after 15 s.
