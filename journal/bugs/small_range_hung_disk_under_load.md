# A hung disk delayed reads for 15 s at the admission limit

**Found by** a model-run check of the fix for [small_range_hung_disk](small_range_hung_disk.md).

**Symptom** Small ranges on the hung disk took 15.5 s. In the first 20 s, 126 requests for whole segments timed out, and viewers stalled for 141 s in all.

**Cause** A late request was replaced only if other holders had short queues. That distinguishes a hung disk from a busy one only while the fleet is idle.

**Fix** After 2 s the gateway asks the late node for a report with a deadline in the past. Its wait includes no queued work, only the age of a stalled operation. From 2 s of that, the request is replaced.
Nodes of v0.6.0 answer such reports too.

**Test** `TestRequestsToAStalledDiskAreReplacedOnBusyNodes`. In the script, ranges take 2.2 to 2.4 s. Two runs had no timeout; two without a reserve had 5 and 30.

**Cost** One report a second for each request that is over 2 s old.

**What failed** The reserve alone lowers the script's load, so the fix was also measured without it.
