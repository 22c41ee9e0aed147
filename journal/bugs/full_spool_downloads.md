# Stalled downloads blocked all others after the spool was full

**Found by** a model-run check of playback.

**Symptom.** A download of 5 MB took 72 s.

**Cause.** An object that the spool had refused kept its transit memory until its client read it or timed out.

**Fix.** It is evicted within 500 ms once another download waits, and its own download reads it again.

**Test.** `TestStalledDownloadsBlockNoOtherWithAFailedSpool` in `download`.

**Cost.** Slow clients cause repeated reads while the spool is full.
