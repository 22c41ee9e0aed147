# A restore lost hides

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** A later upload to the restored cluster published a hidden key, a new file of a hidden directory with an
exception, and a file whose hide had matched no current one.

**Cause:** The restore derived its hides from the hidden files of the exported version.

**Fix:** A record has the deny list itself, with its exceptions, and the restore adds it unchecked. A deleted video keeps its restrictions in `deletions/`. The exceptions of a record of v0.8.0 are derived from its files.

**Test:** `TestRestoreHasEveryTakedownOfTheExport`.

**Cost:** The field `hides` in a record. Premieres, view counts, retained versions and links are still not exported, nor
an ID that was deleted before the first export.
