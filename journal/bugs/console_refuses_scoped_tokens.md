# console_refuses_scoped_tokens

**Found by** the check of the console in Chromium.

**Symptom.** A token without `operate` could not sign in, and by its link stayed on "Checking the cluster…".

**Cause.** The login and the health line took the 403 of `/v1/health` for a failure.

**Fix.** A 403 has passed the check of the token. Every poll shows a 400 or 403 in place of its figures.

**Test.** `TestRefusalsAndUnknownStates/ScopedToken`.

**Cost.** None.
