# A cached response outlasted a takedown's 10 s beside an isolated gateway

**Found by** a model-run check of the fix for [cached_response_outlasts_delete](cached_response_outlasts_delete.md).

**Symptom.** nginx completed a response 10 s after its gateway had lost all metadata and storage nodes.

**Cause.** The gateway authorized for 8 s without evidence, and nginx then allowed two failed checks, which take 5 s.

**Fix.** An authorization needs evidence from the last 4.5 s. After its 503, a proxy passes new requests to the gateway, which ends their responses itself.

**Test.** `TestProxyEndsCachedResponsesOfAnIsolatedGateway`.

**Cost.** Hits stop 3.5 s earlier on a gateway whose polls fail or are late.

**What failed.** Ending a response at the first 503 would still take up to 11 s, and would end valid ones while a gateway opens their version.
