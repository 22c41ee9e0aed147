# An undelete undid the takedowns that followed the delete

**Found by:** A model-run black-box check of the leads of other areas.

**Symptom:** While a script's delete had a video in the trash, an operator's `DELETE` got 204 without a trace, `files
hide --all` skipped the video, and `withdraw` got 404. `undelete --deleted-by website` then served the video and the
file.

**Cause:** A delete, a change of the availability and a hide all needed a current version.

**Fix:** Each applies to every entry of the ID's trash ([restrictions](../restrictions.md)). An entry records its last
repeated delete and the first other token, and a filter of the trash must select all its deletes. `files hide --all`
lists the trash before and after the current videos.

**Test:** `TestTakedownsApplyToEveryEntryOfTheTrash`, `TestRestrictionsSurviveRebuildsWithoutACurrentVersion` and
`TestTakedownsHoldOnEveryPath`.

**Cost:** Three optional fields in a record's deletion, which a node of v0.8.0 ignores and may drop. A repeated delete
is a write with an entry in the change log. `files hide --all` needs a token that can list the trash.
