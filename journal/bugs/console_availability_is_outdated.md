# console_availability_is_outdated

**Found by** the check of the console in Chromium.

**Symptom.** A video's page said "Scheduled" while viewers played, and "Available" after a withdrawal.

**Cause.** Its poll compared only the version.

**Fix.** The card and the player follow the polled availability. A change no longer reloads the page, which had also discarded the unsaved list of public files.

**Test.** `TestActionsOnChangedRows/CurrentAvailability`.

**Cost.** A change of the availability discards the bounds that are being typed.
