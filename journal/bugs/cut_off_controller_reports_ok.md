# cut_off_controller_reports_ok

**Found by** a model-run check of earlier leads.

**Symptom.** A sole controller that was cut off from metadata reported `ok`, and `warning` with a video unreadable.

**Cause.** Health had no condition for it.

**Fix.** After two failed heartbeats the leader reports a warning, which is critical with 4 impaired storage nodes.

**Test.** `TestLeaderWithoutCatalogReportsThatNothingIsRepaired`.

**Cost.** None.
