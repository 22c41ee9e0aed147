# `--reimport` published a video that the cluster had deleted

**Found by:** A model-run black-box check of the second site and the export.

**Symptom:** A video that the cluster had deleted since the export played after `import --reimport`, instead of being
withdrawn.

**Cause:** Only a delete in the export withdrew it.

**Fix:** One condition covers both deletes.

**Test:** `TestRestoreHasEveryTakedownOfTheExport`.

**Cost:** None.
