# remuxed_transport_stream_edit_status

**Found by** a model-run check of the media formats.

**Symptom.** A remuxed transport stream listed a part `main.mp4`, and an edit got 415.

**Cause.** Its manifest has `FormatMP4`.

**Fix.** `listParts` reads the first box of the source, which also covers stored videos.

**Test.** `TestSourceFormatAndPartOrder`.

**Cost.** Listing or editing the tracks of a single MP4 file reads the start of its source.
