# Building replicas while the cluster is in use

**Problem.** A cluster that was busy from its start built 2.3 MB/s of replicas for each disk at 79% utilization, and 0.5 at 97%. By calculation it needed months to reach its capacity.

## Where the time went

`5eee59be` ran `new-cluster-busy.yaml` once. In its last two minutes playback took 84% of the disks' time, and replicas grew by 3.5 MB/s for each disk.
At 12.7 ms for each MB, the copies took 4.5%, and **11.5% was idle** beside a full queue: one task ran for 13 disks. The replicas served 0.5% of the objects, because each task copied all rungs of one video.

The least disk time of a replica is one read and one write, or 10.2 ms for each MB at 196 MB/s. The idle 16% therefore allow 15.7 MB/s.
