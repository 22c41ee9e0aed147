# numbered_videos_join_another_title

**Found by** a model-run check of the clients.

**Symptom.** Beside a playlist of byte ranges of `episode1.mp4`, `episode2.mp4` became a hidden file of that title.

**Cause.** Any name that differed from a referenced one only in digits was taken for a stale segment.

**Fix.** That applies only to initialization sections and to tracks of several whole files.

**Test.** `TestWalkKeepsSimilarTitlesSeparate`.

**Cost.** A title that v0.6.0 has merged has other content now, so its next import fails until it has `--replace`.
