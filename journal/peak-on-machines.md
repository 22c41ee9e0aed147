# The peak on many machines, with default settings

[library-on-machines](library-on-machines.md) has the earlier runs. They set the admission reserve to 0 and limited the replicas to 5%.
`library-full-peak.yaml` now has the default reserve, replicas in the free space, and the loss of a metadata leader. `test/scale/machines.py` runs it.

## Questions

One machine carries about 6,000 viewers of this scenario, so it cannot answer these:

1. At an eighth of the size: do 194 viewers for each disk pass all six faults with the default admission? How long does the set-up take, and how many cores does each role need?
2. At full size: does the stall of 8.9% of the viewers recur, and does one controller build the replicas and plan for 350,000 viewers?

The script was rehearsed on one machine first, with 24 servers and 16 loopback addresses.
