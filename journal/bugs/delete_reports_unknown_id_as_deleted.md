# delete_reports_unknown_id_as_deleted

**Found by** a model-run check of clients.

**Symptom.** `delete` printed "deleted" for a mistyped ID if its lookup took over 3 s.

**Cause.** Every failure of the lookup was ignored.

**Fix.** A lookup without a response is repeated with the usual timeouts. After an error response, as in a rebuild, the delete is sent and the ID is looked up afterwards. During a rebuild, a mistyped ID cannot be told from one that is yet to be recovered.

**Test.** `TestDeleteReportsAnUnknownIDAfterAFailedLookup`.

**Cost.** The command takes 3 s longer during a rebuild, after the delete has taken effect.
