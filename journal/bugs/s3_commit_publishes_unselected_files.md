# s3_commit_publishes_unselected_files

**Found by** a model-run tester of the clients.

**Symptom** After a publish of `poster.jpg`, the next S3 commit served a new `private/source.mp4`.

**Cause** A publish stored the shortest patterns for the present files, here `*`, and a commit copies patterns to other files.

**Fix** A stored list has only the patterns that a user named, and paths. If those exceed 512 KiB, it has the paths' digests.

**Test** `TestStoredPatternsSelectNoUnnamedFileOfALaterVersion`.

**Cost** Longer lists. A list that v0.8.0 has widened stays so until it is set again, and one of over 100,000 single files still uses directories.
