# small_range_waits_twice

**Found by** the script of [small_range_hung_disk](small_range_hung_disk.md), on busy cores.

**Symptom.** With one hung disk, one of 12 small ranges took 5.4 s against the script's limit of 5 s. Its bytes were correct. In 8 runs on an idle machine, the slowest took 3.0 s.

**Cause.** `ReadBlock` gave up the hung copy after 2 s and decoded the object, but that read requested the same copy again. A hedge usually replaced it within a second.
By reading, the read otherwise waited for another `stuckTimeout`, which fits the 5.4 s.

**Fix.** For its first 4 s, the decoding requests that fragment only if the others do not suffice.

**Test.** `TestDecodingOfABlockAvoidsItsHungDisk` fails without the fix.

**Cost.** If a copy is late once while four other disks hang, its block can take 2 s longer.

**What failed.** The first version suspected the fragment for the whole read. Beside four hung disks it then never counted as a spare,
and `TestDecodingOfABlockUsesItsRecoveredDiskBesideFourHungDisks` timed out.
