# verification_reads_page_cache

**Found by** a model-run check of storage.

**Symptom.** The scrub and `verify` passed a copy that was damaged on disk but cached.

**Cause.** They read as playback does, from the page cache first.

**Fix.** They read all bytes, the header included, with `O_DIRECT`. Where that fails, they evict the file and read it again.

**Test.** `TestVerificationReadsEveryByteFromTheDisk`.

**Cost.** Verifying a cached copy takes disk time. Such reads still do not enter the service model.
