# The peak on many machines, with default settings

[library-on-machines](library-on-machines.md) has the earlier runs. They set the admission reserve to 0 and limited the replicas to 5%.
`library-full-peak.yaml` now has the default reserve, replicas in the free space, and the loss of a metadata leader. `test/scale/machines.py` runs it.

## Questions

One machine carries about 6,000 viewers of this scenario, so it cannot answer these:

1. At an eighth of the size: do 194 viewers for each disk pass all six faults with the default admission? How long does the set-up take, and how many cores does each role need?
2. At full size: does the stall of 8.9% of the viewers recur, and does one controller build the replicas and plan for 350,000 viewers?

The script was rehearsed on one machine first, with 24 servers and 16 loopback addresses.

## 225 servers, `1a7295e2`

61 VMs with 196 cores: 40 storage machines of 2 cores in 20 zones, 12 gateways and 4 generators of 6, and 3 members and 2 controllers of 4.
Their traffic passes through tunnels, and their processors differ by up to a factor of 2.

| Window | Viewers | p99 start, s | p99 seek, s |
| --- | --- | --- | --- |
| Paused server | 38,700 | 0.48 | 0.40 |
| Power loss of 6 servers, for 40 s | 39,700 | 0.53 | 0.45 |
| Killed gateway | 40,800 | 0.65 | 0.53 |
| Killed controller | 41,800 | 0.73 | 0.58 |
| Restarted zone | 43,000 | 0.71 | 0.54 |
| Killed metadata leader | 43,600 | 0.76 | 0.59 |
| Peak | 43,500 | 0.76 | 0.62 |

None of 79,231 starts was refused, nobody stalled, one buffer had drained at the end, and all 4.7 million segments were correct. The disks were 60% busy.
**The trial still failed its audit:** with `--extra-copy-fraction 0.845`, the replicas took 62.6% of the library's stored bytes, where 55% are free. 8% of the flash was missing.

- A gateway used 1.6 cores and up to 3.2 GB, the leading controller 1.1 cores, and a member 1.0. The tunnels took about as much again.
- Uploads took 46 s, and 77,000 replicas 8 minutes, at a rate that varied by a factor of 10. The probable cause is that a first fill counted as a growing fleet, whose moves slow all other copies.

Question 1 is answered. The full size gets a smaller budget, and six times the storage cores for its set-up.
