# title_with_shared_video_is_unreadable

**Found by** a model-run check of the media formats.

**Symptom.** A title whose parts share one video stream, with audio of different lengths, was acknowledged. Every read then got 500, while `verify` passed.

**Cause.** `layOutTitle` added a track's files unless its playlist was already listed. `alignEnds` lengthens the last segment in one part, so equal files had two playlists and were listed twice. `manifest.Decode` refused that, and nothing decoded a manifest before its commit.

**Fix.** Files are added once for each hash. `sendObjects` calls `manifest.Validate` before any copy is committed, which ends the whole kind. `Decode` drops the repeated files, which have equal content, so titles that are already stored open.

**Test.** `TestPartsShareVideoWithDifferentPlaylists`, `TestDefectiveManifestsAreReadAndNotWritten`.

**Cost.** One decode for each upload. No format change.

**What failed.** The proposal was to make `Decode` lenient and call it before the commit. That would let a new gateway store repeated paths which a v0.6.0 node in the same cluster cannot read, so the writer's check is the strict one. The first test passed without the fix: its generated samples depended on the file's size, so the two videos differed.
