# refused_commit_blames_storage_nodes

**Found by** a model-run tester, first with 123 storage nodes.

**Symptom** After 40 of 54 nodes were lost and drained, an overwrite got 503 with only "context deadline exceeded". Health claimed that fewer than 12 nodes accept a fragment, where 14 did.

**Cause** At its timeout, the retry library returns the context's error and drops the last one. Every commit that failed for 15 s lost its cause so.

**Fix** The commit returns the error of its last complete attempt. The response then has the remedy, and health names the catalog or the markers.

**Test** `TestCommitThatTimesOutReportsItsCause`. **Cost** None.

## The outcome

**Symptom** The response still called the commit unconfirmed, although none was sent.

**Fix** The catalog reports whether any attempt has sent a transaction. If none has, the version cannot take effect, and a write of the S3 endpoint may be repeated.

**Test** `TestOnlyACommitThatWasSentIsUnconfirmed`, and the script. **Cost** None.

**Rejected** Taking the refusal for proof: it may follow an attempt whose outcome is unknown. A successful abort is none either, because it also succeeds if a lost catalog had the intent.
