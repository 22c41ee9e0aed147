# delete_retry_destroys_later_upload

**Found by** a model-run check of clients.

**Symptom.** The response to a `DELETE` was lost, another client uploaded the ID, and the retry deleted that upload.

**Cause.** The client repeats every request, and a gateway could not tell a repetition from a new write.

**Fix.** Every attempt of a write has the same `Idempotency-Key`, which names the receipt that the write's commit stores (see [delete_acknowledged_without_effect](delete_acknowledged_without_effect.md)).
An attempt that finds the receipt repeats what follows the commit (markers, purges) and returns the stored result. Cases that a plain cache of responses would miss:

- A retry can overtake its first attempt. A write that changes nothing, and a 404, 409 or 412, therefore store a receipt too.
- A receipt expires, is dropped by a recovery, or was never stored by v0.6.0. The retry sends its age. If a receipt may be missing, it proceeds only when no order of the video is as recent as the first attempt, and otherwise gets 409 with `outcome_unknown`. This check depends on the cluster's time, and for a recovery on the clock that chose the incarnation.
- v0.6.0 ignores the key, but refuses `If-Unmodified-Since` in a `PUT` or `DELETE`. The client adds that header after a lost response. A `POST`, a `PATCH`, a node write or a retry after a 503 is still repeated there.
- `net/http` repeats a request with a canonical `Idempotency-Key` by itself, without those headers, so the client spells the name in lower case.

Conditioning the retry on the version that was looked up would have cost a lookup, and cannot tell the write's own effect from another's.

**Test.** `TestRetriedWritesTakeEffectOnce/Delete` in `test/operations`. `TestOvertakenAttemptHasNoEffect` and `TestAttemptWithoutAReliableReceiptNeedsAnUnchangedVideo` in the catalog, `TestGatewayWithoutReceiptsDoesNotRepeatADelete` in the client.

**Cost.** One more read for a write with a key, and one catalog key for 10 minutes. A refusal or a write without effect now needs a commit. During an upgrade or after a recovery, a retry may get 409 although its first attempt had no effect.
