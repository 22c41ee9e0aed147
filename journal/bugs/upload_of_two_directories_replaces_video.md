# upload_of_two_directories_replaces_video

**Found by** a model-run tester of the clients.

**Symptom** `upload ep1 ep2`, as from `upload *`, replaced video `ep1` by the package `ep2`.

**Cause** The guard recognized only video extensions.

**Fix** It also refuses an ID that names a directory, a package, a tar archive or a video beside the path.

**Test** `TestIDThatNamesAnotherSourceIsRefused`.

**Cost** `upload pilot pilot-v2/` beside a directory `pilot` needs `--force`.
