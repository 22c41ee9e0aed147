# refused_commit_blames_storage_nodes

**Found by** a model-run tester, first with 123 storage nodes.

**Symptom** After 40 of 54 nodes were lost and drained, an overwrite got 503 with only "context deadline exceeded". Health claimed that fewer than 12 nodes accept a fragment, where 14 did.

**Cause** At its timeout, the retry library returns the context's error and drops the last one. Every commit that failed for 15 s lost its cause so.

**Fix** The commit returns the error of its last complete attempt. The response then has the remedy, and health names the catalog or the markers.

**Test** `TestCommitThatTimesOutReportsItsCause`. **Cost** None.

**Open** The response still calls the commit unconfirmed, although none was sent, so the script fails. Taking the refusal for proof was rejected: a catalog write repeats
an attempt whose outcome is unknown, and the refusal may follow such an attempt.
