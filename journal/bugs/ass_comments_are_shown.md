# ass_comments_are_shown

**Found by** a model-run black-box check of the clients.

**Symptom** ASS subtitles in Matroska were served as `Hello{note: check this line} there`.

**Cause** The conversion removed only brace blocks that start with a backslash, as suits SRT. ASS renderers hide every block.

**Fix** Every block of ASS and SSA is removed, and an escaped brace is shown as a brace.

**Test** `TestASSBlocksAreHidden`.

**Cost** Stored videos keep their cues. The next edit of a title may correct them, which changes the cache key of that subtitle track.
