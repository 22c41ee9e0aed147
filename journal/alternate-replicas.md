# Levelling the disks

**Problem.** With replicas in the free space, 98% of the reads had exactly one cheap source. The disks were 0.60 to 0.99 busy, and starts were refused at a mean of 0.87.

## Causes

| Cause | Evidence | Remedy |
| --- | --- | --- |
| Chance. A disk has about 150 viewers of mixed bitrates, for minutes each. | Calculated: a standard deviation of 10%, at any size of the fleet. No placement removes it. | A choice at read time: **alternate replicas** |
| The estimates of whole classes of videos are wrong. | In the benchmark's sample the controller sees 6% of the load where the tail has 81% (calculated). A CDN, or the prior for videos without views, errs in the same way. | Each popularity class is balanced by itself. |
| The speeds were noise. | While the benchmark built replicas, the nodes reported their tmpfs: 200 to 1,800 MB/s on equal disks. Those models could also replace the saved typical disk. | An idle node's model is ignored if it is 3 times as fast as the saved disk. |

The third is an artefact of the set-up, which was found last. Earlier comparisons of placement by speed with random placement therefore compared two random placements.

## How many alternates

An alternate competes with first replicas for the space. Its score is a factor of its range's disk time. By the model, as shares of the true load, with 52% of the stored bytes for replicas:

| Factor | `library`: has a replica; an alternate | `cdn-origin` | `no-history` | 5% of the bytes |
| --- | --- | --- | --- | --- |
| 0.0001 | 97.6%; 14% | 97.0%; 0 | 95.2%; 0 | 63.5%; 4% |
| 0.02 | 97.0%; 56% | 96.3%; 24% | 95.0%; 8% | 63.4%; 24% |
| 0.05 | 96.1%; 67% | 94.8%; 40% | 95.0%; 10% | 63.2%; 31% |
| 0.1 | 94.8%; 73% | 92.6%; 52% | 94.7%; 12% | 62.8%; 37% |
| 0.2 | 92.9%; 79% | 89.1%; 63% | 92.7%; 22% | 61.8%; 43% |

A point of coverage costs about 0.8% of the disk time. **0.03** was chosen from this table, and not varied in trials. A target for the share of reads with a choice would adapt better, but the sample
distorts that share, so the benchmark could not have judged it.

- **Only one copy is cached.** Otherwise both would get half the score, and both take memory. The order in a record changes with each move, so the kind is the lowest bit of the copy ID, which was always 1.
- **Balancing only within classes failed** two unit tests: the hottest classes have too few replicas, and left servers over 125% of their share. A replica with over 0.5% of a disk's load is placed by the total.
- **Measured utilization does not steer placement.** Over minutes it is mostly the chance above, and reads level it before the controller could see a lasting difference. Placement uses the measured service models.

## Trials

One run each, of 75 or 90 s.

| Trial | Playing for each disk | Busy: mean; range |
| --- | --- | --- |
| `capacity-library`, before | 148.1, with refusals | 0.87; 0.60 to 0.98 |
| With alternates and classes, but still with the noisy speeds. Its replicas exceeded the library's space by a fifth. | 148.0, with refusals | 0.81; 0.70 to 0.89 |
| `capacity-memory`, assigned memory without alternates | 165.7, with refusals | 0.78; 0.67 to 0.91 |
| The same with alternates and credible speeds | 181.1, with refusals | 0.83; 0.70 to 0.92 |

**The spread fell by less than expected, and balance alone admitted nobody more:** with its reserve, admission refuses by the mean load before any disk is full.

Against random placement, on 18 slow disks of 183, 133 and 83 kB/s with 400 videos, 55% of the stored bytes for replicas, and 577 viewers without admission. Both builds have alternates, and choose by queue length at read time.
The random one was a patched build, which takes the first node with room and moves nothing.

| Placement | Disk ms for each segment | Objects from replicas | Busy: mean; most | p99 segment |
| --- | --- | --- | --- | --- |
| **By the measured service models** | 108.4 | 72.9% | 0.87; 0.93 | 2.1 s |
| Random | 113.1 | 67.0% | 0.91; 0.96 | 4.0 s |

The optimizer gains **4%** there. Reads correct most of a random placement, by falling back to fragments. `capacity-generations` itself was not run with random placement.
