# dolby_gaps_are_not_filled

**Found by** a model-run check of the media formats, as a case of `accepted_media_stalls`.

**Symptom.** AC-3 or E-AC-3 that started late, ended early or had gaps got only a warning that players may stall.

**Cause.** `BuildSilence` had no frame for these codecs.

**Fix.** It writes a frame of the track's size and channel mode that allocates no mantissas. Parts that v0.6.0 stored keep their bytes in an edit.

**Test.** `TestGapInAC3IsFilledExceptInALegacyPart`; `TestSilentDolbyFramesDecodeToSilence`, in which ffmpeg checks every channel mode and the CRCs; `late-ac3.mkv` and `late-eac3.ts` in `TestIrregularFilesPlayToTheEndInSync`. No other decoder was tried.

**Cost.** The silence has the track's bitrate.

**What failed.** Nothing.

**Second fix.** A silent sample has a frame for each frame of the track's first valid sample, with its substream ID and channel map. That covers 7.1, an AC-3 core and short frames. Object audio gets silent channels without object metadata.
`TestSilentDolbySampleHasEverySubstream` decodes five such samples strictly with ffmpeg, which finds 8 channels in 7.1. No Dolby decoder was tried. Refusing these files was rejected: they play today, with a warning.
An edit of a stored title with such a gap gives that track new cache keys.
