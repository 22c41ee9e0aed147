# console_shows_served_file_as_hidden

**Found by** the check of the console in Chromium.

**Symptom.** A poster that a retained version still served was listed as "Hidden", and saving an unchanged list said "Saved", also when a file had been published meanwhile.

**Cause.** The card called every file hidden that is not public in the current version. A save sends only differences, so it sent nothing.

**Fix.** Only a file of the deny list is "Hidden", and the others are "Not public in this version". An unchanged list says so, and names the command that hides a retained version's file. After each save the console reads the list again, and reports a public file that it does not select.

**Test.** `TestActionsOnChangedRows/FileOfRetainedVersion`.

**Cost.** One more read for each save.

**What was rejected.** Hiding every unlisted file at each save would end the links of retained versions, which `TestFilesCard/RetainedVersion` requires to last.
