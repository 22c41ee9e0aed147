# A mirror's headers exceeded the gateway's memory

**Found by** the black-box check of tokens and limits.

**Symptom.** 12 writes to `/v1/mirror/videos/{id}` with invalid headers of 256 MiB took a gateway of 1 GiB to 3 GiB.

**Cause.** Each header grew in a buffer while it arrived.

**Fix.** A header of over 256 KiB is spooled, and one at a time is then read and decoded.

**Test.** `TestLargeHeaderTakesNoMemoryWhileItArrives`.

**Cost.** A spool file for such a header. The one in memory is not counted in `--memory-bytes`.
