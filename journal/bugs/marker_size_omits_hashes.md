# marker_size_omits_hashes

**Found by** a model-run reading of the code.

**Symptom.** The marker of a hiding with 2,500 hashes has 22,545 bytes, but counted as 161. Batches of such markers could exceed their size limits. No failure of a running cluster was seen.

**Cause.** `Marker.EstimateEncodedBytes` omitted `Hiding.UnaffectedHashes`.

**Fix.** It counts 9 bytes for each hash.

**Test.** `TestMarkerSizeEstimateIncludesUnaffectedHashes`.
