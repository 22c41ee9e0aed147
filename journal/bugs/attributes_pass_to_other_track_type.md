# attributes_pass_to_other_track_type

**Found by** a model-run check of the fix of [forced_flag_blocks_replaced_part](forced_flag_blocks_replaced_part.md).

**Symptom** The only subtitle track of a part got `--language de --label Deutsch --role caption` without `--stream`. After a replacement by a file with one audio track and no subtitles, the audio had those attributes.
Those of audio passed to subtitles in the same way.

**Cause** The gateway adapted the stored entries only after an error. An entry without a stream selects the new file's only track, whatever its type.

**Fix** The gateway also adapts them if the replaced part has such an entry and the title's number of subtitle tracks changes.

**Test** `TestAttributesDoNotPassToAnotherTrackType`.

**Cost** Such an edit parses the parts twice. Attributes that have already passed remain until `tracks set` changes them.
