# Where the time goes on many machines

## Questions

One machine carries 24 emulated disks, so it cannot answer these. `library-limit-eighth.yaml` is the smallest scenario that can.

1. Do 225 servers with one hard disk and 32 GB of memory, and no flash, carry 194 viewers each through the six faults?
2. Where is their limit, and does it come from the mean disk or from the busiest ones?
3. Which resource limits the upload of a library, and the first build of its replicas?
