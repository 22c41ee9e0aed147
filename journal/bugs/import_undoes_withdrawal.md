# import_undoes_withdrawal

**Found by** the black-box check of the clients and connectors.

**Symptom** The files of a withdrawn or scheduled video played in a new title: below a new multivariant playlist, under a renamed one, or with `--parts`.

**Cause** The search for a file's owners counted only a delete or other content as a takedown.

**Fix** `describeRestriction` counts a withdrawal, a future start and any end too: in the plan, before the transfer and after the commit.

**Test** `TestImportKeepsTakedownsAndWholeVideos`: three takedowns against ten ways to get another ID, with and without the work directory, and `/transfer`.

**Cost** A title that contains a video with a period is omitted until that is lifted, or a plan says `reimport`. For shared segments, see [import_refuses_titles_beside_a_period](import_refuses_titles_beside_a_period.md).

**What failed** Copying the period to the new title was rejected: a later change of the part's period would not reach it.
