# An upload that sent a byte a minute kept its slot

**Found by** a model-run reading of the gateway.

**Symptom.** 512 such requests would refuse all other uploads of a gateway without a time limit.

**Cause.** Each byte renewed the idle timeout.

**Fix.** Every request body, also that of tus, fails with 408 unless each 16 KiB arrive within 2 minutes. Only the time within reads counts, so a slow spool disk fails no client.

**Test.** `TestRequestBodyHasAMinimumRate`.

**Cost.** A connection below 1.1 kbit/s cannot upload. One just above it still keeps its slot until its body ends.
