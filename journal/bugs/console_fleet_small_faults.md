# console_fleet_small_faults

**Found by** the check of the console in Chromium.

**Symptom.** A delay's cause was off the screen and linked one server, and an invalid filter loaded for good. A drained disk counted as a fault. Without a metadata majority, the degraded videos were a green 0, and the premieres vanished.

**Cause.** Each was a missing case in its page.

**Fix.** The cause wraps and links all servers, a refusal is shown, a drain is no fault, and both figures are unknown.
Opening a video's page still counts as a viewer, because the page plays the video.

**Test.** `TestRefusalsAndUnknownStates/WideTables`, `/TruncatedLists` and `/UnknownFigures`.

**Cost.** None.
