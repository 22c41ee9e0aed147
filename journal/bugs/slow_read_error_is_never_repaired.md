# slow_read_error_is_never_repaired

**Found by** a model-run check of storage.

**Symptom.** A sector that took 15 s to fail was never repaired, and the disk's scrub never got past it.

**Cause.** The read began an outage, during which its error was dropped. The scrub then resumed before the same file.

**Fix.** The store keeps up to 256 read errors of hung disks, and records them as damage when the disk works again. Such a copy fails verification without another read. A scrub that an outage interrupted leaves its current copy for last.

**Test.** `TestReadThatFailsSlowlyDamagesItsCopy`.

**Cost.** An intact copy whose read failed during a hang is rebuilt.
