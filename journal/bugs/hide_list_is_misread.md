# hide_list_is_misread

**Found by** a model-run check of the clients.

**Symptom** `files hide --from` succeeded but hid only some files of a list that a spreadsheet had saved.

**Cause** It knew neither CR line ends nor quoted cells.

**Fix** It reads the list with `csvfile`, and refuses a path that is not UTF-8. `files list` quotes a path that starts with a quote.

**Test** `TestHides/SavedList` in `test/operations`.

**Cost** None.
