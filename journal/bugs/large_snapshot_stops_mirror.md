# large_snapshot_stops_mirror

**Found by** a model-run tester of real sizes. v0.8.0 has it too.

**Symptom** After 2,000 hides of one video, 2,000 public files or 700 versions, the mirror exited at every start. The standby missed all later takedowns and uploads.

**Cause** A video's state is one JSON string, and the API's reader refused any value over 64 KiB, whatever the route's limit was. The mirror took that 400 for a wrong configuration.
Two more limits lay behind that: the body of 16 MiB, and the standby's one transaction of 1.4 MiB for the deny list and the patterns of all versions. Three long lists that changed between two runs exceeded it.

**Fix** A snapshot may fill the body, and one that the receiver refuses fails only its video.
It has about 2 MiB of patterns, and a hash of each other list. The receiver names the next version whose hash differs from its own, and the mirror sends the snapshot that starts there. A standby applies all takedowns with the first.
A change over 512 KiB takes several transactions: the new hides, the patterns, and last the removal of hides. No step publishes a file that neither state does.

**Test** `TestVideoWithManyHiddenFilesIsMirrored`, `TestRefusedSnapshotStopsNoOtherTakedown`, `TestChangeOfFilesThatExceedsATransactionIsMirrored`, `TestPatternsThatExceedARequestAreMirroredAndMerged`, `TestSeededSchedulesWithOmittedPatterns`, and the script.

**Cost** None for ordinary videos. Beyond 2 MiB of patterns, the copy of a version takes two more snapshots. While a node of either site runs v0.8.0, snapshots are sent whole.

**Rejected** A higher limit, because a gateway needs several times the body's size to decode it. Compression, which random file names defeat.
A merge cannot ask until all hashes are equal, because it may store fewer patterns than its source has. It passes over the versions once, and the snapshot after a copy starts again at the first.

**What failed** The first version kept outdated patterns until their successors arrived, and applied a release meanwhile, so seed 30 of the schedules served a file that was no longer public.
A standby now removes them first, and a merge changes no existing video's versions or availability until it has the patterns (`TestReleasePublishesNoFileOfOutdatedPatterns`).
A test of the whole mirror with 14 MB of state took 170 s with the race detector. The test now scales the limits down, and the script has the real sizes.

The number of versions is [still limited](many_versions_stop_mirror.md).
