# console_stale_page_messages

**Found by** the check of the console in Chromium.

**Symptom.** Erase and Restore of a restored entry, and Purge after a delete, gave false reasons. "Restore listed" promised playback. The player called the link of a scheduled video invalid, and an upload went on after Sign out.

**Cause.** The console derived each text from the status alone.

**Fix.** A 400 or 409 shows the gateway's reason, unless the console has confirmed a plainer one. [Erase has a condition](console_erases_unseen_trash_entry.md). The player reads the body of a 403, and Sign out cancels the uploads.

**Test.** `TestActionsOnChangedRows/RestoredTrashEntry` and `/UnseenTrashEntry`; `TestRefusalsAndUnknownStates/UnavailableLink` and `/SignOut`.

**Cost.** Some messages name a field or a command.
