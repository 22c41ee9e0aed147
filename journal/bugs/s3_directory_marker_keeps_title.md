# s3_directory_marker_keeps_title

**Found by.** A model-run tester of clients and connectors.

**Symptom.** `rclone purge` and `aws s3 sync --delete` removed every file of a title and exited with 0, while the video played on.

**Cause.** A title has no entry, so only the deletion of its last object took it down. The empty object of a directory counted as one, and so did a poster or subtitles.

**Fix.** A title goes to the trash once no video or audio file and no playlist remains, committed or staged. The same rule ends a commit in progress. A commit of only directory objects gets 404.

**Test.** `TestKeysAndVideosAgree/LastPartOfTitle` in `test/s3`.

**Cost.** A client that deletes the only video file before it writes the next one takes the title down until its commit, also if a poster remains.

**What failed.** Nothing.
