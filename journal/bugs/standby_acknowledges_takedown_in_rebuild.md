# A standby acknowledges takedowns during its rebuild

**Found by** a model-run tester of the operator's tools.

**Symptom.** The primary never learned of a delete and a hide, and the mirror undid both.

**Cause.** The catalog does not know its role until the rebuild ends, and accepts every takedown meanwhile.

**Fix.** The gateway applies the last role that it has read. One that starts during the rebuild asks all storage nodes for their latest marker of the role, and takes the later of that and the backup's.
A node scans its logs once, at the first such request. If fewer than 5 nodes answer, the takedown gets 503 before its commit, because a pending one would take effect later.

**Test.** `TestStandbyRecoversLostVersionsAndItsCatalog`, `TestStandbyRefusesTakedownsDuringARebuildWithoutABackup`, and `TestSiteListIsTheLatestOfTheLogsAndOfLaterWrites`.

**Cost.** On such a gateway, a takedown calls every storage node, and waits up to 2 s for one that hangs. A promoted site refuses takedowns while only nodes that missed its promotion are up.

**Partial scans.** A node answered after 1 s with what it had read so far. It now says so, and a takedown gets 503 while more than 4 nodes still scan, because those could be all that have the marker.
That delays the first takedown of a primary's new gateway too, by one scan of a node's logs, which was not timed. `TestRoleIsUnknownWhileItsNodesMayStillScan` and `TestSiteListIsPartialDuringTheScan` show it.

**Still open:** a takedown is accepted if every node with the marker is down or runs v0.8.0. `TestRoleIsUnknownIfNoneOfItsNodesReportsIt` is expected to fail.
Counting those nodes as scanning would refuse the takedowns of every primary whose rebuild waits for nodes, which is when they are needed.

**What failed.** `ListMarkers` has the role too, but each call replaces the snapshot that the rebuild is reading.
