# forced_flag_blocks_replaced_part

**Found by** a model-run check of the fix of [attributes_block_replaced_part](attributes_block_replaced_part.md).

**Symptom** After `--forced` without `--stream` on a part with one subtitle track and no audio, a replacement with one audio track and no subtitles gets 422. It did before that fix too.

**Cause** The stored entry selects the new file's only track, so the gateway does not adapt it. Audio cannot be forced.

**Fix** The gateway adapts the entries after this error too, which removes that of the subtitles. A request that itself forces audio still gets 422.

**Test** `TestForcedSubtitlesCanBeReplacedByAudio`.

**Cost** Such an edit parses the parts twice.
