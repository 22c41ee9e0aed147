# large_json_bodies_exceed_memory

**Found by** a model-run check of the fix for [listed_patterns_cannot_be_saved](listed_patterns_cannot_be_saved.md).

**Symptom.** A gateway with `--memory-bytes 512MiB` took 2.7 GiB for 32 concurrent lists of 100,000 public files, which v0.6.0 refused. For 32 loads of view counts it took 1.3 GiB, as did v0.6.0.

**Cause.** No share of the budget covered JSON bodies, and a long list could have millions of patterns.

**Fix.** A body of 1 MiB or more reserves 8 times its size from 1/32 of the working memory. The number of patterns is checked before they are parsed.

**Test.** `TestOnlyLargeBodiesWaitForMemory`, `TestLongListHasALimitedPatternCount`. The two loads now peak at 225 and 187 MiB.

**Cost.** Such a request gets 503 after waiting for 25 s. One at a time may exceed the share, within [further limits](refused_json_exceeds_memory.md).

**What failed.** A reservation for every body would let a slow load of view counts delay takedowns. One share for all routes [still did](large_body_delays_hide.md).
