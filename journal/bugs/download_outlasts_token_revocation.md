# An open download continued after its token was revoked

**Found by** a model-run check of open responses.

**Symptom.** All bytes of a source arrived 10 s after the gateway had begun to refuse the token.

**Cause.** The response's guard checked only the version.

**Fix.** It also looks the token and its scopes up every second. No other response of the API streams a video.

**Test.** `TestTokenRevocationEndsOpenDownloads`.

**Cost.** Retiring a token during a rotation ends its open downloads too.
