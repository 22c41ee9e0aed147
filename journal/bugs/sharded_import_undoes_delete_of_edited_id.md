# sharded_import_undoes_delete_of_edited_id

**Found by** the black-box check of the clients and connectors.

**Symptom** Workers applied a plan with edited IDs. After those videos were deleted, the same workers stored some again under their derived IDs.

**Cause** `apply` selected the worker by the edited ID, and a walk by the derived one, so the receipt was in another work directory.

**Fix** A plan always has the derived ID in `shard_key`. [Every title has an origin](../import-plan.md#origins-of-all-titles), which covers older plans and titles that change their worker.

**Test** `TestImportKeepsTakedownsAndWholeVideos/sharded`, which hides the origins.

**Cost** A longer line in the plan.
