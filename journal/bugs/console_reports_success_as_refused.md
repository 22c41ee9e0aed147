# console_reports_success_as_refused

**Found by** the check of the console in Chromium.

**Symptom.** With a scoped token, a withdrawal and a purge took effect, and the notice said that the token does not allow them.

**Cause.** The page's reload was refused the public files, and that error replaced the notice.

**Fix.** A card that fails shows that in its own place. One that the token may not read is left out.

**Test.** `TestRefusalsAndUnknownStates/ScopedToken`.

**Cost.** None.
