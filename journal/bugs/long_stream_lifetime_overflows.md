# long_stream_lifetime_overflows

**Found by** a model-run check of the operator's tools.

**Symptom.** With `--stream-lifetime 2200000h`, a replaced version was purged at once.

**Cause.** A record stores its expiry in 64-bit nanoseconds, which end in 2262.

**Fix.** A gateway refuses either lifetime above 1,500,000 hours (171 years).

**Test.** `TestLifetimeThatOverflowsIsRefused`.

**Cost.** A gateway with a longer lifetime does not start until the flag is lowered.
