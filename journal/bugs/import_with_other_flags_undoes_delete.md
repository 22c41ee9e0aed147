# import_with_other_flags_undoes_delete

**Found by** the black-box check of the clients and connectors.

**Symptom** A deleted video was stored again by an import without its `--mapping`, or with another `--prefix`.

**Cause** Receipts were found only by the IDs that the present flags derive, and mapped titles were neither indexed nor checked.

**Fix** [Every title has an origin](../import-plan.md#origins-of-all-titles). Mapped titles are checked too.

**Test** `TestImportKeepsTakedownsAndWholeVideos/*-prefix`, `/*-source`, `/*-mapping` and `/copied`.

**Cost** That of the origins.
