# first_edit_changes_default_audio

**Found by** a model-run check of the media formats.

**Symptom.** Adding subtitles changed the default audio of a file whose default is a dub.

**Cause.** `orderTracks` sorted by role, which undid the file's own order.

**Fix.** A track never ranks behind a later track of its part, unless a setting changes its role.

**Test.** `TestPartKeepsItsDefaultAudio`.

**Cost.** None.
