# concatenated_mp4_plays_first_part

**Found by** a model-run black-box check of the clients.

**Symptom** Of `cat a.mp4 b.mp4`, only the first recording was served, without a warning, unless the second was fragmented.

**Cause** A later `moov` box was examined only if a fragment followed it.

**Fix** A later `moov` box without fragments gets 415 after a second `ftyp` box, also in a part of a title. Without one it may be a stale copy, and gets a warning.
Stored files can still be edited and [restored](title_parts_differ_by_6_seconds.md).

**Test** `TestConcatenatedRecordingWithoutFragmentsIsRefused`.

**Cost** Such uploads are refused.
