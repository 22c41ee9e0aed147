# many_wildcard_hides_hide_all_files

Open for hides during a rebuild, and for versions that were on lost nodes during the hides. Fixed for the others.

**Found by** a model-run check of hides around rebuilds.

**Symptom.** After a rebuild, every public file of a version is hidden if the hides that the rebuild applies to it have over 100 patterns with wildcards in total.
Those were the hides during the rebuild and, in a cluster with an earlier rebuild, the hides that matched no file since the version's last change of patterns.
The second case needed a lost or removed node until the fix of [hide_misses_version_of_lost_nodes](hide_misses_version_of_lost_nodes.md).
Two hides of 60 patterns show it, and two of 40 do not. No hidden file becomes public, and publishing the files again repairs it.

**Cause.** A rebuild does not list a version's files, so `video.ExcludePatterns` stores the hides as exclusions. If they exceed the limits of a list, it returns no patterns.

**Fix.** A stored hiding has a hash of each version and its patterns in which the hide found no public file. A rebuild adds no exclusion to exactly those patterns.

**Test.** `TestRebuildKeepsPatternsThatHidesDidNotChange`. `TestManyWildcardHidesKeepOtherFilesPublic` is an expected failure for the remainder.

**Cost.** 9 bytes in the hiding for each unchanged version with public files, for at most 2,500 versions.

**What failed.** Not built: raising the order of unchanged patterns would override a later hide that only lost nodes know.
No change was tried for the remainder. Every request for a file matches it against each exclusion, so they need a bound. A fix would list the files once the rebuild has ended, and store exact patterns.
