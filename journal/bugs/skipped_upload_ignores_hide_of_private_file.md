# skipped_upload_ignores_hide_of_private_file

**Found by** a model-run check of public files.

**Symptom** A skipped `upload --public` published a hidden file in a version without public files, if the hide had come during a rebuild, or before a rollback to that version.

**Cause** Those hides skipped versions without patterns, which kept revision 0.

**Fix** They end revision 0, as does a `PUT` of the list.

**Test** `TestHides/SkipAfterRollback` in `test/operations`, and `TestHidingDuringARebuildEndsTheInitialRevision`.

**Cost** The first hide writes a key and markers for each such version. Outside a rebuild, those that exceed its transaction of 40 versions keep revision 0.
