# A digest was ignored or dropped

**Found by** reading the manual against its promises.

**Symptom.** An upload whose digest had only another algorithm than SHA-256 was stored unverified. So is one whose digest trailer a proxy has dropped.

**Cause.** `ParseDigest` skipped other algorithms. nginx forwards no trailers.

**Fix.** A digest field without SHA-256 gets 400, on `/v1/`, tus and S3. So does an announced trailer that is missing, or that the route does not read.
That alone would fail every `vodstore upload -` through nginx, so the client now ends the body with the digest (`Repr-Digest: suffix`). No proxy can drop that, and it also detects a body that was cut before a proxy.

**Test.** `TestEveryDigestOfAChunkIsAppliedOrRefused`, `TestAnnouncedDigestTrailerIsRequired`, `TestDigestSuffixIsSeparatedFromTheContent`, `TestUploadIsCheckedBeforeItsCommit/suffix`.

**Cost.** One more copy of a stream's bytes in the gateway. A stream of a v0.8.0 client fails through a proxy that drops trailers. The new client sends the trailer to a gateway of v0.8.0, if the refusal of the suffix
arrives before the body has begun; through a proxy it fails until the gateways are upgraded. Another client's body without a length or digest still counts as complete, because nothing in it shows a cut.

**What failed.** A query parameter announced the suffix at first, but v0.7.0 ignores unknown ones, and would have stored the 32 bytes.
