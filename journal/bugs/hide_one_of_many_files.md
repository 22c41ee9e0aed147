# hide_one_of_many_files

**Found by** a model-run check of access control.

**Symptom** After one of 18,000 public thumbnails was hidden, all public files and all later hides failed.

**Cause** The hide stored the path of every other thumbnail, which exceeded the limits of a list.

**Fix** A list that is too long names groups of files by their prefix, or else names the hidden files as exclusions. Each form stays within the limits that v0.6.0 reads.

**Test** `TestHides/ManyFiles` in `test/operations`. `TestStoredPatternsOfALargePackage` has 100,000 files.

**Cost** If neither form fits, as for every second of 100,000 files, a hide also hides the public files with the longest paths and lists them, and a publish is refused.
