# console_erases_unseen_trash_entry

**Found by** the check of the console in Chromium.

**Symptom.** Erase on one row of the trash also destroyed a video with the same ID that had been deleted since the page was loaded.

**Cause.** The erasure takes an ID, and had no condition.

**Fix.** `if_entry` names the entries that the caller has seen. The erasure's transaction requires exactly those, and otherwise answers 412. The console sends the listed ones, and its dialog counts them.

**Test.** `TestActionsOnChangedRows/UnseenTrashEntry`.

**Cost.** One query parameter. If a filter omits an entry of the ID, Erase is refused until the list shows it.

**What was rejected.** Erasing one entry of several would need a new kind of unfinished purge in the catalog. Reading the list again before the request only narrows the race.
