# Read replicas in the free space

## Problem

Replicas had 5% of the stored bytes, although a 16 TB disk holds 10 TB. A simulation gave 15% more viewers for 25% of the bytes, and 16% for 50%.
A larger default was unsafe. A node dropped its replicas only under 2% of free space, all at once, and after a pass over the catalog, which takes hours at 40 million videos and needs a controller.
Replicas also counted as stored bytes, so they distorted upload weights, rebalancing and the alerts for full disks.

## Options

| Option | Verdict |
| --- | --- |
| The controller keeps a large headroom | 10% of a disk lasts 2 hours of writes. It fails without a controller, and on small disks within seconds. Not built. |
| The node deletes replicas, and the audit notices | Records would name absent files, and a deletion would lack its evidence. Not built. |
| The node retires a replica in the catalog, then deletes it | Chosen. Each write that needs the space needs metadata anyway. |

- A node reports the replicas' bytes as free and not as stored. No other placement decision changed, and the controller's code for full nodes is gone.
- The budget is the sum of the disks' space, so ordinary growth removes the replicas with the lowest scores. A node knows no scores, and evicts at random, only in a burst.
- A node that is down keeps its share of the budget. Otherwise a zone's outage would remove a quarter of the other replicas.
- A replica must save the disk time of its copying within a year. That number is a guess, and was not varied.
- Copies for crowds keep their 5%, so the planner's behaviour is unchanged.
- While a node of v0.7.0 is registered, the budget stays at 5%, because it cannot evict.

## Cost in the catalog

`go test ./internal/controller/replicas -run XXX -bench SyntheticPass -benchtime 1x -catalog-size 2000000 -replica-fraction F`, one run each on shared cores:

| Space for replicas | Replicas for each video | Their bytes in a record | CPU seconds of a pass |
| --- | --- | --- | --- |
| 5% | 1.3 | 62 | 65 |
| 52% | 5.0 | 98 | 96 |

By calculation, 40 million videos need 1.4 GB more in the catalog, and a server has 110,000 replicas beside 267,000 fragment files.

## What failed

A model-run test of real processes on loop devices found three faults in the first version:

- It credited a deleted file's size to the free space. The periodic measurement had often counted it already, and also erased the charges of waiting writes. On ext4 with a reserve of 1.2 MB, writes got `ENOSPC` in 4 of 4 runs.
  The space is now measured after each eviction, less the unwritten bytes, and a preallocation is charged when it is made.
- A replica could take a disk's headroom, because the controller saw only the node's sum. With three disks it was evicted and copied again without end. Both sides now decide for each disk.
- The last replicas of the budget fitted on no node, and `converged` stayed false in 5 of 12 fills. A pass now ignores them.

`AllFeatures` with seed 10901 then found a replica that was deleted too early. By inference, a node with a full disk had evicted one that the controller had just retired, within its grace period;
`TestEvictionForHeadroomKeepsAReplicaInItsGracePeriod` shows that case. A node now shortens a grace period only for a write that waits.

Wrong guess in a test: that a fixed fill shows whether replicas caused a refusal. The disks were simply full. It now uploads until the first refusal, and requires that too few nodes have replicas left.

## Not done

- Replicas are still copied only in idle time, so a cluster that is always busy fills its space slowly.
- A node evicts a replica even if more than 4 of its homes are down.

## The rules after v0.7.0

Replicas use the space that the fragments leave, and give it back to uploads, repairs and drains. The API, the console and the metrics therefore
count it as free, while `df` counts it as used. Alert on `vodstore_storage_disk_free_bytes`, and keep spools and metadata on other file systems.

| Unused space, as a share of the stored bytes | What happens |
| --- | --- |
| Over 3% on a disk | It can get replicas. As uploads shrink the budget, the controller removes those with the lowest scores. |
| Under 2% on a disk | The server evicts replicas by itself: the innermost first, and those that are being read last. |
| None | A write evicts replicas first, and waits for one transaction of the catalog. |

An eviction removes the replica from its record before it deletes the file, so it needs metadata but no controller. `vodstore_storage_evicted_replicas_total` counts them.
