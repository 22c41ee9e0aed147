# export_take_over_repeats_takedowns

**Found by** a model-run tester.

**Symptom.** A promoted standby continues an export with `--take-over`. The next restore deletes and hides again what a client of the restored cluster has undeleted and published.

**Cause.** A restore identifies a takedown by its order, and each site has its own order for a mirrored one.

**Fix.** The mirror stores both sites' orders of the applied takedowns. While the local one is unchanged, the API reports the other too, and the exporter keeps a record's order that equals it.

**Rejected.** Keeping the order whenever the takedown's content is equal, which would lose a takedown that either site has repeated.

**Test.** `TestExportFromAPromotedStandbyRepeatsOnlyNewTakedowns`, and the script.

**Cost.** One more read for each mirrored or exported video that has a takedown. No marker has the orders. If the promoted site rebuilds its catalog before the take-over, the order of the two takedowns is unknown, so the restore applies them.
