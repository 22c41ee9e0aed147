# rebalancing_counts_as_repair

**Found by** a trace of the copies after a fleet with read replicas had doubled.

**Symptom.** The moves of read replicas stopped within two minutes and did not resume, while over 1,000 were planned. Without replicas, the most watched videos stopped moving after their second or third fragment.

**Cause.** A gateway with an old placement reports a moved copy as missing, which queues a check at the priority of a repair. The queue merged that check with the version's waiting rebalancing move.
The move then escaped the limit on rebalancing, took a repair's slot, and held the version for minutes on busy disks. Those that still waited counted as pending repairs, for which all replica moves pause.

**Fix.** A merge with a more urgent task drops the rebalancing move. A later scan proposes another.

**Test.** `TestSuspectDoesNotMakeARepairOfAQueuedRebalancing`.

**Cost.** None measured.

**What failed.** Running more moves at once made it sooner: each move causes such reports.
