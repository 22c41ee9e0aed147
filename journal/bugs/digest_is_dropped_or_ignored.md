# A digest was ignored or dropped

**Found by** reading the manual against its promises.

**Symptom.** An upload whose digest had only another algorithm than SHA-256 was stored unverified. So is one whose digest trailer a proxy has dropped.

**Cause.** `ParseDigest` skipped other algorithms. nginx forwards no trailers.

**Fix.** A digest field without SHA-256 gets 400, on `/v1/`, tus and S3.

**Still open.** An announced trailer that does not arrive is still accepted. Refusing it would fail every `vodstore upload -` through nginx, because the client learns the digest only at the end. That needs a second request to commit. Nor can a gateway tell that a body without a length or digest was cut before a proxy. `TestAnnouncedDigestTrailerIsRequired` is the expected failure.

**Test.** `TestEveryDigestOfAChunkIsAppliedOrRefused`.

**Cost.** None.
