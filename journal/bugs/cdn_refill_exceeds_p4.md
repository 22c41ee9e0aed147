# Viewers stall after a CDN has lost its cache

**Open for larger catalogs.**

**Found by** the [outage scenarios](../outage-admission.md#harder-forms-that-failed).

**Symptom.** A CDN with 20 videos of 10 minutes, which served five times the site's capacity, lost its cache. The stall ratio was 1.05%, and the scenario was reduced to 12 videos.

**Today.** [Earlier changes](../slow-recovery.md#a-cdn-loses-its-cache) brought that form within P4: 0.09% and 0.15% on seeds 2 and 1. It is `outage-cdn-cache-hard.yaml` again, and still misses that scenario's stricter limits.
With 40 videos, the stall ratio is 19 to 26%.

**Cause.** Admission does not bound what a CDN serves. For 40 videos the transfer alone takes the disks 28 s, and buffers last 26. The nodes' memory also has less than one segment for each viewer, so windows are short, and positioning takes 60% of the disk time.

**What failed.** These ran once each on processes, with 40 videos and seed 1.

| Variant | Memory of each node | Stall ratio | Bytes read for each delivered one |
| --- | --- | --- | --- |
| Unchanged | 1 MB | 20%; 26% in the script | 0.92; 1.09 |
| Under a backlog, a copy with two queued reads gets the longest windows, for its neighbors to share | 1 MB | 37% | 1.77 |
| That, and a block is dropped once any reader has it | 1 MB | 32% | 1.83 |
| Unchanged | 3 MB | 1.5% | 0.78 |
| The longest windows | 3 MB | 3.6% | 0.86 |

The blocks of a long window are needed up to 12 s later, and do not fit until then. More memory helps, but is no fix. For a large enough catalog only a limit on the CDN's viewers would be one, and that removes the CDN's purpose.

**Test.** `test/repro/cdn_refill_exceeds_p4.py`, an expected failure. The simulator's CDN answers collapsed requests at once, and shows 0.04%.
