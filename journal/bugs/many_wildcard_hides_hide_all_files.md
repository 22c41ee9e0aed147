# many_wildcard_hides_hide_all_files

Open.

**Found by** a model-run check of hides around rebuilds.

**Symptom.** After a rebuild, every public file of a version is hidden if the hides that the rebuild applies to it have over 100 patterns with wildcards in total.
Those are the hides during the rebuild and, in a cluster with an earlier rebuild and a lost or removed node, the hides that matched no file since the version's last change of patterns.
Two hides of 60 patterns show it, and two of 40 do not. No hidden file becomes public, and publishing the files again repairs it.

**Cause.** A rebuild does not list a version's files, so `video.ExcludePatterns` stores the hides as exclusions. If they exceed the limits of a list, it returns no patterns.

**Fix.** None.

**Test.** `TestManyWildcardHidesKeepOtherFilesPublic`, an expected failure.

**Cost.** None.

**What failed.** No change was tried. Every request for a file matches it against each exclusion, so they need a bound. A fix would list the files once the rebuild has ended, and store exact patterns.
