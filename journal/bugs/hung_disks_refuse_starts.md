# Starts were refused while 4 disks hung

**Found by** a model-run check of the core.

**Symptom.** With 4 hung disks among 12 nodes, every start got 503. After a first fix, 82 starts were refused in 36 s, and about 550 without a controller.

**Cause.** Such nodes answer heartbeats. They looked overloaded, so admission reserved for the pause of a fifth. Only a controller learned of the hang, and only after 10 s.

**Fix.** A disk is stuck once the operations on all its channels, with a playback read among them, are 2 s late. A node whose disks are all stuck says so in every response, and is down in the plan.
Gateways take it for the pause that has happened. Both trials then refused nothing (one run each). v0.6.0 ignores the flag.

**Test.** `TestDiskIsStuckWhileALateReadBlocksIt`, `TestOverloadedDiskIsNotStuck`, `TestStuckDisksAreDownInThePlanBeforeTheyCountAsHung`, `TestStuckDisksReplaceTheReservedPauseWithoutAController`,
`TestNodeWhoseReadsAreStuckIsDownInThePlan` and `TestOnlyServersThatAreDownInThePlanReplaceTheReservedPause`.

**Cost.** One bit in the response header. Starts can still be refused in the 2 s before the flag.

**What failed.** The first fix relied on the disk's state `hung`, which starts repairs and therefore waits 10 s.
