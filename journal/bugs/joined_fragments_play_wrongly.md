# joined_fragments_play_wrongly

**Found by** a model-run check of the media formats.

**Symptom.** Concatenated fragmented MP4 recordings played out of sync, or did not decode.

**Cause.** Each track closed a jump of its timestamps separately, and a second `moov` box was ignored.

**Fix.** `alignJumps` moves all tracks equally. `checkJoinedMovie` refuses a recording that the first `moov` box does not describe.

**Test.** `TestRestartedTimestampsKeepTracksSynchronized`, `TestJoinedRecordingsNeedEqualParameters`.

**Cost.** A file gets 415 if jumps that the tracks do not share leave them over 0.125 s apart.
