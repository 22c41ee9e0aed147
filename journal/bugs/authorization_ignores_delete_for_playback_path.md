# authorization_ignores_delete_for_playback_path

**Found by** a model-run check of access control.

**Symptom.** `/play-authorization` allowed the playback path of a deleted video.

**Cause.** It checked only the signature of such a path.

**Fix.** It looks the video up, as a start does.

**Test.** `TestAccess/AmbiguousPaths`.

**Cost.** One lookup for such a request, which the shipped nginx never sends.
