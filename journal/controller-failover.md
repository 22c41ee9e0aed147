# A failover at the admission limit

**Problem.** On [1,800 servers](library-on-machines.md), killing the leader refused 7% of the starts of a 45 s window. On 225 servers it refused none.

## What the run's timeline shows

The disks were 95% busy, and 1,900 viewers started each second, about as many as left.

| Time after the kill | Event | Refusals a second |
| --- | --- | --- |
| 0 to 7 s | The standby is elected after 5 s | 0 to 51 |
| 8 to 21 s | | 150 to 650 |
| From 22 s | | 15 to 91 |

The abrupt end excludes my first guess, a new leader's wrong forecast, which would have decayed. There were two causes. The plans were not logged, so both are inferred from the code, and then reproduced.

**A steady audience used up the last plan.** Gateways debited each start against its headroom, and credited no departure. A turnover of 0.6% a second spends a
headroom of 4.5% in 8 s. After that only the servers' own reports admit, and they mean little on disks that seek order keeps nearly always busy. This does not depend on the size.

**The time without a plan does.** A new leader publishes no budget until it has the placements for 95% of the load. It read 40 versions from each shard in
each round trip, and requested at most 16,384 in a step. When a step ended before the loader did, the list in between was dropped, and requested again only after 10 s.

## Departures

| Option | Outcome |
| --- | --- |
| The plan carries a departure rate | Not built: it is an open loop, and [a surge's early exits](admission.md) look like turnover |
| Credit the fall in the gateway's requests, at the mean cost | Not built: a cached crowd that ends would free disk time that it never used |
| **Debit only the growth of the gateway's requests or of its misses, whichever is larger** | Chosen. It applies once a plan is overdue, and never debits more than before. |

In the simulator, `hard-disk.yaml` at 148 viewers for each disk, with 4 gateways and no controller for 22 s, refused 295 starts before and none after.

On 20 servers at 144, it went from 99 only to 11. The trace showed why the headroom is so small: 29% of the capacity was free, but a plan offers only the 3.4% whose first reads fit into the
queues at once. That limit is meant for one second, and a small gateway's misses vary by as much. It now grows by its own size every 10 s, up to the lasting headroom. Seeds 1 and 3 of
`hard-disk-controller-outage.yaml` then refuse nobody. Seed 2 refuses 16 starts long after the outage, and as many without one.

## Placements

The loader now takes the whole list, in 8 concurrent batches, and the planner lists nothing while it works. At 33 ms for a round trip and 16 shards, 300,000 placements
need at least 31 s in sequence and 4.3 s now (calculated). A standby that keeps them loaded would need every demand report too, and was not built.

`BenchmarkControlPlane` had reported a failover of 5.6 s, because it counted plans without budgets too. Counting only those with budgets, it took **37 s before and 22 s after**, against the 30 s for which a plan lasts. Each is one run with
1,800 simulated nodes and 300,000 active videos, on 4 cores that also ran those nodes and etcd, and without network delay. The full cluster was not run again.
