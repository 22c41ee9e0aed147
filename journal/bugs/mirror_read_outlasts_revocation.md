# A mirror's read outlasted a revocation and a delete

**Found by** the black-box check of tokens and limits.

**Symptom.** A slow `GET /v1/mirror/videos/{id}` still ran 25 s after its token was revoked or its video deleted, and delivered all 60 MB.

**Cause.** Each handler had to add its own guard, and only `/source` did.

**Fix.** The router ends every request of a revoked token: it cancels the context, interrupts a blocked read, and closes a response in progress (`restapi/revocation.go`). Both downloads share `GuardDownload`, which a takedown ends.

**Test.** `TestRevocationEndsAWaitingRequestOfEveryRoute`, `TestTokenRevocationEndsOpenDownloads` and `TestRevocationEndsOpenResponses`.

**Cost.** One or two timers for each request to `/v1/`. Like a download, a mirror's long read ends when its gateway cannot rule out a takedown.
