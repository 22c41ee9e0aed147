# stalled_http2_requests_memory

**Found by** a model-run check of access control.

**Symptom.** 35 HTTP/2 connections without a token or a flow control window held 875 MiB for good.

**Cause.** Assets, `/metrics` and errors had no write deadline, and each response held much memory.

**Fix.** `response.AddDeadlines` gives every response a deadline from its first write. Assets ignore `Range`, and `/metrics` serves 64 requests at once.

**Test.** `TestUnreadResponseHasADefaultDeadline`, `TestAssetsIgnoreRanges`.

**Cost.** Stalled clients can make `/metrics` of the public listener answer 503 for a minute. `--metrics-listen` has a limit of its own.
