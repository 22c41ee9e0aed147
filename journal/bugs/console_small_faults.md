# console_small_faults

**Found by** the check of the console in Chromium.

**Symptom.** Buttons lay beyond a card's edge at 1280 px. The trash did not say that its filter needs the whole ID, or that it lists only the newest writes. An invalid period got no reason, and Set period discarded unsaved text.

**Cause.** Tables wrapped only below 640 px. The rest was missing text, and [a reload](console_availability_is_outdated.md).

**Fix.** They wrap below 800 px, and the texts are there.

**Test.** `TestRefusalsAndUnknownStates/WideTables` and `/TruncatedLists`; `TestActionsOnChangedRows/CurrentAvailability`.

**Cost.** None.
