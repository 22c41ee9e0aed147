# forced_flag_blocks_replaced_part

**Found by** a model-run check of the fix of [attributes_block_replaced_part](attributes_block_replaced_part.md).

**Symptom** After `--forced` without `--stream` on a part with one subtitle track and no audio, a replacement with one audio track and no subtitles gets 422. It did before that fix too.

**Cause** The stored entry selects the new file's only track, so the gateway does not adapt it. Audio cannot be forced.

**Fix** Open. The gateway needs to adapt the entries after this error too.

**Test** `TestForcedSubtitlesCanBeReplacedByAudio`, an expected failure.
