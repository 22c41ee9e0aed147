# many_wildcard_hides_hide_all_files

**Found by** a model-run check of hides around rebuilds.

**Symptom.** After a rebuild, every public file of a version was hidden if the hides that the rebuild applied to it had over 100 patterns with wildcards in total.
Those were the hides during the rebuild and, in a cluster with an earlier rebuild, the hides that matched no file since the version's last change of patterns.
The second case needed a lost or removed node until the fix of [hide_misses_version_of_lost_nodes](hide_misses_version_of_lost_nodes.md).
Two hides of 60 patterns show it, and two of 40 do not. No hidden file becomes public, and publishing the files again repairs it.

**Cause.** A rebuild does not list a version's files, so `video.ExcludePatterns` stores the hides as exclusions. Together they had the wildcard limit of one request, beyond which it returned no patterns.

**Fix.** A stored hiding has a hash of each version and its patterns in which the hide found no public file. A rebuild adds no exclusion to exactly those patterns.
The exclusions of a version may have any number of wildcards. v0.6.0 cannot parse over 100, so the catalog stores an empty list instead while such a node is registered.

**Test.** `TestRebuildKeepsPatternsThatHidesDidNotChange`. `TestManyWildcardHidesDuringARebuildKeepOtherFilesPublic`, `TestManyWildcardHidesKeepOtherFilesOfLostNodesPublic` and `TestManyWildcardExclusionsAreStoredOnlyIfAllNodesReadThem` cover the exclusions.

**Cost.** 9 bytes in the hiding for each unchanged version with public files, for at most 2,500 versions.
Each request for a public file parses and matches the version's exclusions: about 1 ms for 1,000, and under 60 ms for 30,000.
Over 512 KiB of exclusions still hide every file of the version, because its patterns must fit one transaction.

**What failed.** Not built: raising the order of unchanged patterns would override a later hide that only lost nodes know.

At first a later hide matched every file against all exclusions. With 25,000 exclusions and 5,000 files it got no response in 90 s. Beyond 100 wildcard exclusions and [a million matches](many_exclusions_make_takedowns_inexact.md), a hide or a new list now treats
the version like an unreadable one, and a hide returns `"unlisted": true` (`TestTakedownsMatchNoFileAgainstManyExclusions`). Listing its files or adding public ones stays that slow until its list is replaced.

A gateway of v0.6.0 that registers only after a rebuild without a backup cannot parse these patterns. It answers 500 to file links, hides and lists of that video, and serves no hidden file. Upgraded gateways are unaffected.
