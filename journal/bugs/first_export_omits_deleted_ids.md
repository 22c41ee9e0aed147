# first_export_omits_deleted_ids

**Found by** a model that read the exporter beside the mirror.

**Symptom.** A file was hidden and its video deleted before the first export, or before a rebuild that the exporter had not caught up with. A restored cluster knew neither, so the ID's next upload published the file.

**Cause.** A comparison covered the current videos and the IDs in the bucket. Other deleted IDs came only from the change log.

**Fix.** It ends with the list of deleted IDs that the mirror already uses, which the scope `download` may now read. An ID whose hides have outlasted the record of its delete gets a deletion too.

**Test.** `TestTakedownsReachTheRecordsOfDeletedAndUncopiedVideos` failed without it.

**Cost.** A comparison makes up to four requests for each ID that was deleted within 90 days or has hides. That was not timed.
