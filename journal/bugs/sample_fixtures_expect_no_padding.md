# sample_fixtures_expect_no_padding

**Found by** CI.

**Symptom.** `TestEveryFormatPlaysAndDownloadsUnchanged` failed for `long_1080p_lowbitrate.mp4` (130 more audio packets) and `edit_list_positive_shift.mp4` (another warning).

**Cause.** Short gaps are padded, and both fixtures still expected none. They use sample files from outside the repository, which the checkouts that tested the padding lacked.

**Fix.** The first file's video lasts 362.77 s and its audio 360.00 s, so it expects 2.77 s of silence.
The second file's video starts 1 s late. It must now start with the audio, as copies of its first picture followed by its unchanged frames.

**Test.** The same test.

**Cost.** None.

**What failed.** A full run without the sample files passes, and does not show that these fixtures were left out.
The check of leading silence assumed an audible source, but the first file is silent. Its playlist must be silent throughout.

**Independent check** by a model. The old expectations were wrong: `ffprobe` confirms both gaps, and the first file is silent. The copied pictures are checked strictly.
The check of a silent source also accepted empty output, and none checked that trailing padding is silent. Every padded fixture now checks its decoded length, and an audible one the length of its audible part.
