# small_damaged_files_exhaust_memory

**Found by** a model-run check of the media formats.

**Symptom.** Uploads of a 94 kB file with long gaps took a gateway to 4.6 times its memory.

**Cause.** The reservation followed the file's size, and the padding did not.

**Fix.** The sample lists of MP4 and Matroska files, and all padding, are charged to the reservation before they are allocated. An upload that cannot extend it starts again and waits.

**Test.** `TestPaddingOfASmallFileIsReserved`.

**Cost.** Such a file may be parsed several times.

**Limits.** The demuxed samples of a remuxed transport stream, and the segments that a title hashes, are not charged.
