# An intact replica was reported as corrupt

**Found by** a load test on several machines. The black-box check of disks and repair found the cause.

**Symptom** Gateways counted corrupt or missing copies without any fault, and each report evicted a replica from the caches. No wrong byte was served.

**Cause** A window is planned for the ranges of its first copies. A late hedge or a replacement passed it to a replica or partial copy that covered less, and later reads used that copy beyond its range. The arena was not involved.

**Fix** Every request cuts the window at the end of its copy's range, and a read uses only those holders of a window that contain its object. That covers hedges, replacements and windows from other gateways.

**Test** `TestWindowNamesNoObjectThatItsCopyLacks`, whose two cases failed without the fix. The script passes.

**Cost** One lookup of a range for each request of a window. It was not measured.

**What failed** The arena had been suspected, because only the trials with one had room for second replicas.
