# `view-counts` took a row key for the video ID

**Found by** the black-box check of an operator's workflows.

**Symptom.** With the header `id,video_id,day,views`, row numbers became video IDs.

**Cause.** The default of `--id-column` preferred `id`.

**Fix.** It prefers `video_id`, which the manual names.

**Test.** `TestViewCountsPreferVideoIDToARowKey`.

**Cost.** None.
