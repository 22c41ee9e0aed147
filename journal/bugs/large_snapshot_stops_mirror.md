# large_snapshot_stops_mirror

**Found by** a model-run tester of real sizes. v0.8.0 has it too.

**Symptom** After 2,000 hides of one video, 2,000 public files or 700 versions, the mirror exited at every start. The standby missed all later takedowns and uploads.

**Cause** A video's state is one JSON string, and the API's reader refused any value over 64 KiB, whatever the route's limit was. The mirror took that 400 for a wrong configuration.

**Fix** A snapshot may fill the body of 16 MiB. A snapshot that the receiver refuses fails only its video, which is reported and tried again. No other route accepts a long value.

**Test** `TestVideoWithManyHiddenFilesIsMirrored`, `TestRefusedSnapshotStopsNoOtherTakedown`, and the script.

**Cost** None for ordinary videos.

**Open** A state over 12 MB, such as 16 retained versions with the longest lists of public files, is still not mirrored until some expire. The standby then gets no new lease, so it refuses viewers instead of missing that video's takedown for longer.
A higher limit was rejected, because a gateway needs several times the body's size to decode it. Sending the versions in parts was not tried.

**What failed** A test of the whole mirror with 14 MB of state took 170 s with the race detector. The expected failure checks only the size.
