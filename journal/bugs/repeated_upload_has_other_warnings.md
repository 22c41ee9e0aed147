# repeated_upload_has_other_warnings

**Found by** the black-box check of the clients and connectors.

**Symptom** The repetition of an upload whose response was lost lacked the warning about a hidden file.

**Cause** `DescribeEarlierVideo` returned the manifest's warnings unchanged.

**Fix** It calls `updateFileWarnings` too.

**Test** `TestRetriedWritesTakeEffectOnce/Warnings`.

**Cost** A repetition reads the playlists of a video with patterns.
