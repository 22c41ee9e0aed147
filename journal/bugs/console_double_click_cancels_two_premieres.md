# console_double_click_cancels_two_premieres

**Found by** the check of the console in Chromium.

**Symptom.** A double click on Cancel, or Enter twice, cancelled two premieres.

**Cause, fix and cost.** Those of [the trash](console_double_click_restores_two_videos.md).

**Test.** `TestActionsOnChangedRows/DoubleClickOnCancel`.
