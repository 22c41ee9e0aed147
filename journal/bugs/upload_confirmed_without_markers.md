# upload_confirmed_without_markers

**Found by** a model-run check of suspects.

**Symptom.** `upload` reported success or a skip for a commit without markers, and a loss of the catalog dropped the video.

**Cause.** The client took a lookup for an acknowledgement.

**Fix.** A retry that finds its receipt writes the markers before it answers. A skip in `upload` or `import`, and the fallback for v0.6.0, first call `ConfirmVideo`, a conditional rollback to the current version, which only writes its markers.

**Test.** `TestResumedUploadWritesItsMarkers`, `TestUploadIsNotSkippedUnlessTheStoredVideoIsConfirmed`, `TestEarlierCommitOnAGatewayWithoutReceiptsIsConfirmed`.

**Cost.** One request, one audit line and one marker write for each skip without an import receipt.
