# large_body_delays_hide

**Found by** a model-run check of the fix for [large_json_bodies_exceed_memory](large_json_bodies_exceed_memory.md).

**Symptom.** While a client stalled in a load of view counts, a hide of 3,000 Cyrillic paths got 503 after 25 s, and its files stayed public. So did a list that withdrew a file. Each had 1.1 MB of JSON.

**Cause.** Three routes had one share of memory, which a single request could reserve before its body had arrived.

**Fix.** Each route has its own third of the share.

**Test.** `TestOnlyLargeBodiesWaitForMemory`.

**Cost.** Three requests at a time may exceed their shares. A hide of 1 MiB or more still waits for other such hides.

**What failed.** Nothing else was tried.
