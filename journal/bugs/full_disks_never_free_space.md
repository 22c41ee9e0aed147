# full_disks_never_free_space

**Found by** a model-run check of storage.

**Symptom.** After another program had filled the disks, deletes got 503 and freed nothing.

**Cause.** Files are deleted only after their removal markers are stored, and those needed space.

**Fix.** The marker log keeps 0.5 to 1 MiB allocated beyond its end.

**Test.** `TestLogKeepsSpaceForLaterMarkers`.

**Cost.** 1 MiB of each disk. It does not help on a file system without effective preallocation, or if the other program takes all freed space until the reserve is spent.
