# console_unknown_shown_as_healthy

**Found by** a model-run check of the console.

**Symptom** With 5 dead storage nodes, the overview said "none down" and "0 unreadable" for some seconds after an election.

**Cause** A node is `starting` until it has answered the new leader or has been found down. The console counted it as up, and the leader's scan as available.

**Fix** The console counts it as unknown. The counts of videos are stale meanwhile: see [health_ok_after_election](health_ok_after_election.md).

**Test** `TestStatements/StartingServer` in `test/console`.

**Cost** None.
