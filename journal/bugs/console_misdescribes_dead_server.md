# console_misdescribes_dead_server

**Found by** a model-run check of the console.

**Symptom** A dead server "keeps serving reads". A stopped drained one was down in the overview but not on the map. With paused controllers, "The gateway does not answer".

**Cause** The texts assumed a running server, the map hid `down` behind `drained`, and every overdue poll was attributed to the gateway.

**Fix** The texts state their condition, the map shows every server that does not answer as down, and the banner names the gateway only if all polls are overdue.

**Test** `TestStatements/StoppedDrainedServer` and `TestStatements/OverdueStatus` in `test/console`.

**Cost** None.
