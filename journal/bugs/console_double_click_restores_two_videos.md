# console_double_click_restores_two_videos

**Found by** the check of the console in Chromium.

**Symptom.** A double click on Restore restored the next video too.

**Cause.** An update keeps a list's elements, and gives them the next rows' handlers. The second click thus reached the same button with another video.

**Fix.** A button whose row has changed since its last activation ignores another for 500 ms, and every click that the browser counts as a repetition. That covers the keyboard, and every list of the console.

**Test.** `TestActionsOnChangedRows/DoubleClickOnRestore`.

**Cost.** Two rows in the same position can be restored no faster than twice a second.

**What failed.** Ignoring every repetition for 500 ms also swallowed a click after a cancelled dialog, which `TestConsole/FocusAfterDialogs` showed. Disabling every row that has moved would also swallow a deliberate click on another row.
