# console_misstates_standby

**Found by** the check of the console in Chromium.

**Symptom.** A standby answered writes with "Another change is in progress", and no page named its role.

**Cause.** [Every 409 had that text](console_stale_page_messages.md), and the console never read the site.

**Fix.** The gateway's reason is shown, and a line on every page names a standby. What health says about the other site is the gateway's matter, and the console shows it unchanged.

**Test.** `TestRefusalsAndUnknownStates/Standby`.

**Cost.** One request every 5 s. A token without `operate` gets no such line.
