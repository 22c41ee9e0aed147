# start_gets_404_for_existing_video

**Found by** a model-run check of history.

**Symptom.** A start got 404 when its version was replaced and purged during the read of its manifest.

**Cause.** The version's absence was reported as the video's.

**Fix.** Starts, downloads, links, file links and track requests look the video up again, and get 503 after 8 attempts.

**Test.** `TestStartSucceedsIfItsVersionIsPurgedDuringTheRead`.

**Cost.** Such a start passes admission twice.
