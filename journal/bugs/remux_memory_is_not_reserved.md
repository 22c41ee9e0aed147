# remux_memory_is_not_reserved

**Found by** a model-run reading of the upload code.

**Symptom.** Remuxing a transport stream and hashing a title allocated memory outside `--memory-bytes`.

**Cause.** Only the MP4 and Matroska demuxers reserved their sample lists, and segment buffers were reserved only after parsing.

**Fix.** `UnitStream` reserves 96 bytes for each unit, in batches. The frame buffer of a transport stream and the largest segment of a part are reserved before use.

**Test.** `TestSampleListsOfARemuxedTransportStreamAreReserved`, `TestHashBuffersOfATitleAreReserved`. They check reservations. With `--memory-bytes 512MiB`, resident memory peaked at 262 MiB for three concurrent streams of 2 h, and at 356 MiB for three titles of 196 MiB.

**Cost.** A long stream may start again in the pool for large uploads.

**What failed.** Nothing.
