# small_range_waits_twice

Open.

**Found by** the script of [small_range_hung_disk](small_range_hung_disk.md), on busy cores.

**Symptom.** With one hung disk, one of 12 small ranges took 5.4 s against the script's limit of 5 s. Its bytes were correct. In 8 runs on an idle machine, the slowest took 3.0 s.

**Cause.** `ReadBlock` gives up the hung copy after 2 s and decodes the object, but that read requests the same copy again. A hedge usually replaces it within a second.
By reading, the read otherwise waits for another `stuckTimeout`, which fits the 5.4 s.

**Fix.** None. The decoding should treat that copy as suspected, and request it only if the others do not suffice.

**Test.** `TestDecodingOfABlockAvoidsItsHungDisk`, an expected failure.

**Cost.** None.

**What failed.** No change was tried.
