# Recovery after outages

The scenarios are `outage-*.yaml`, on 16 slow disks. Up to five trials shared 6 cores. [outage-admission.md](outage-admission.md) has the earlier results.

## The fleet doubles

**Problem.** Five minutes after 16 servers had joined, they were 5% busy and the old ones 89%. The 500 viewers of the earlier result were nearly all the old fleet's.

**Cause.** While read replicas moved, the controller skipped the planner's moves of fragments. The planner had already begun each fragment's cooldown of 10 minutes, so the most watched videos never moved.
Here replicas serve only 12% of the objects. The planner now decides, and yields only where they serve most misses.

| Seed 1, one run each | Before | After |
| --- | --- | --- |
| Fragments moved by the planner in 5 minutes | 26 | 94 |
| Share of the old disks' spare time that copies used | 37% | 68% |
| Playback's utilization of the new disks, in the last 30 s | 0.05 | 0.13 |
| Share of the bound | 23% | **about 60%**; the target is 80% |
| Playing viewers at the end | 507 | 552 |
| Stalls | None | None; 27 requests timed out and were repeated |

The bound is calculated. The old disks had about 575 s below a utilization of 0.97. A fragment takes them 4 s, and then saves 0.0033 s a second for each viewer of its video.
Spending all that time on the most watched videos and the densest replicas would move 0.22.

## Everything restarts

| First window, and its growth | Stalls end after | Refusals end after |
| --- | --- | --- |
| **9 blocks, one more each 12 s** (kept); seeds 1 and 2 | 33, 32 s | within 60 s |
| 5 blocks, one more each 3 s up to 9; seeds 1 and 2 | 26, 27 s | about 62, 70 s |
| 4 blocks, one more each 2.5 s up to 9; seed 1 | about 28 s | about 68 s |
| 5 blocks, doubled each 24 s after most stalls; seed 1 | 25 s | about 95 s |

The targets are 20 and 60 s. The processes need 5 to 6 s, of which 3.7 s are the metadata members' wait for later members, and the manifests about 2.5 s more.
The shortest windows that outlast their own round take 15 s for 300 viewers, so these disks cannot end the stalls before 23 s. Each shorter round costs seeks that delay the capacity's return.
Shorter windows thus miss both targets instead of one, for 15 to 25% fewer stalled seconds, and were not kept.

One run of `capacity-library.yaml` at 160 viewers for each disk, on saturated cores, ended its stalls after about 42 s and its refusals after 63 s.

## A zone is lost

The unchanged code completed 6, 7 and 8 repairs on seeds 1 to 3, where the scenario requires 5. The earlier misses probably lacked CPU time.
Playback took 0.59 of the survivors and repair's reads 0.26, so the disks allow only 9 or 10. A video's three pulls share their reads while they stay in step; one starved task read 1.7 times its blocks.

## A rolling restart

| One node restarts every | Refusals, seeds 1 and 2 | Disks |
| --- | --- | --- |
| 12 s (kept) | None in the earlier runs | |
| 8 s | 0, 11 | Up to 0.98 busy |
| 5 s | 16, 57 within the restart | Saturated, with up to 5.7 s queued |

Nobody stalled. A node holds 172 windows, and reading their rest again takes 23 s of disk time, or 29% of this fleet at one node in 5 s. The site has no such spare time, so these refusals protect P4.

| Option | Why it was not built |
| --- | --- |
| Save the windows in a file | It would pass with the scenario's 3 MB. A real node holds gigabytes, beyond what the page cache accepts without writing. |
| Pass them to the new process in shared memory | It needs a new way to restart, and gains nothing in a reboot. It is the only option that removes the reads. |
| Read the next window together with the lost rest | It saves 44% of the added time, but doubles the burst after a zone's loss. |
| Leave the repeated reads out of admission's forecast | The disks are saturated. |

## A CDN loses its cache

Viewers at every position miss within 4 s, and their windows overlap. Most segments were read from 11 or 12 fragments, because each overdue read also asked the four other holders.

| Change, seeds in order | Reads of the catalog | Stalled seconds |
| --- | --- | --- |
| None, seed 1 twice | 1.40, 1.34 | 100, 60 |
| A queued read is extended backward to a reader just before it | 1.29 | 14 |
| Also evicting blocks that another reader has received (removed) | 1.39, 1.36, 1.25 | 30, 22, 29 |
| Extension only from a backlog of 4 s | 1.41, 1.46, 1.50 | 29, 71, 81 |
| **That, and no overdue request is repeated behind a backlog longer than its wait** | 1.17, 1.17 | 12, 21 |

Extension at any backlog broke P4 in the simulator: a surge on rate-limited disks stalled for up to 2.2% instead of 0, probably because admission counted on sharing that did not last. Hence the threshold, which costs most of the gain.
Five further trials read 1.07 to 1.24, but CPU contention had left them 6 to 9% fewer viewers, so they prove nothing.
The last row passes the scenario's limit of 1.2, and misses the target of 1. Its cores were less busy than the other rows', and its second change was not measured alone. The earlier catalog of 20 videos was not tried again.

## The soak

`test/bench/soak.py` ran `capacity-library.yaml` at 160 viewers for each disk for 30 minutes, once, at `5ffd301f` on 6 cores. None of 2.33 million segments was incorrect, and nobody stalled or was refused for 29.4 minutes.
Other work then took the cores for 9 s. That caused 426 refusals and 32 s of stalls, which fails the limit on starts.

| Minute of the script; means for each process | Gateway | Storage node | Controller | Metadata member |
| --- | --- | --- | --- | --- |
| 6 | 398 MiB, 292 descriptors | 72 MiB, 3,115 | 95 MiB, 84 | 225 MiB, 70 |
| 18 | 660 MiB, 281 | 72 MiB, 3,113 | 95 MiB, 84 | 222 MiB, 72 |
| 30 | 847 MiB, 272 | 72 MiB, 3,113 | 96 MiB, 83 | 223 MiB, 70 |

The gateways' growth fell from 29 to 15 MiB a minute, and did not end. It is probably the bounded cache of manifests, which an earlier soak filled at 1.3 GiB. No heap profile was taken.
