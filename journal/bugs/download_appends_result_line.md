# download_appends_result_line

**Found by** a model-run check of the clients.

**Symptom.** `download ID /dev/fd/1` into a pipe wrote the line `downloaded …` after the video.

**Cause.** It recognized standard output only by the name `/dev/stdout`.

**Fix.** It prints no result if the output is the same file as standard output.

**Test.** `testVideoCommands` in `test/operations`.

**Cost.** None.
