# console_upload_has_no_digest

**Found by** a model-run check of earlier fixes.

**Symptom** The console reported an upload as stored although a proxy had changed a byte of it. It also reported a delete as done that a proxy had redirected to a login page.

**Cause** It declared no digest, and `fetch` follows redirects by default.

**Fix** The pass that fingerprinted a file for resumption now computes its SHA-256. The gateway checks that before the commit, and the console compares it with the record. A redirect of any API request is an error.

**Test** `TestOutdatedActions/CorruptedUpload`, `Digest` and `Redirect` in `test/console`.

**Cost** SHA-256 in JavaScript is slower than the fingerprint. An upload that was interrupted before the upgrade starts again.

**What failed** `crypto.subtle` needs HTTPS, and the whole file in memory.
