# dolby_gaps_are_not_filled

**Found by** a model-run check of the media formats, as a case of `accepted_media_stalls`.

**Symptom.** AC-3 or E-AC-3 that started late, ended early or had gaps got only a warning that players may stall.

**Cause.** `BuildSilence` had no frame for these codecs.

**Fix.** It writes a frame of the track's size and channel mode that allocates no mantissas. Parts that v0.6.0 stored keep their bytes in an edit.

**Test.** `TestGapInAC3IsFilledExceptInALegacyPart`; `TestSilentDolbyFramesDecodeToSilence`, in which ffmpeg checks every channel mode and the CRCs; `late-ac3.mkv` and `late-eac3.ts` in `TestIrregularFilesPlayToTheEndInSync`. No other decoder was tried.

**Cost.** The silence has the track's bitrate. E-AC-3 with several substreams, object audio or several frames in a sample still gets only the warning.

**What failed.** Nothing.
