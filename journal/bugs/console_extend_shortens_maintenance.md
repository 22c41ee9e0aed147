# console_extend_shortens_maintenance

**Found by** a model-run check of the console.

**Symptom** Extend cut 7 days of maintenance to 1 hour.

**Cause** The request sets the end, and the dialog's default is 1 hour.

**Fix** The console asks before it shortens a maintenance, and sends the confirmed ends as `accepted_ends`. In its transaction, each node keeps any other end that is later than the requested one.

**Test** `TestOutdatedActions/Maintenance` and `ConcurrentMaintenance` in `test/console`.

**Cost** One more request. A gateway of v0.6.0 ignores the parameter.

**What failed** The first fix only read the list of nodes, which follows a write asynchronously. Refusing the request instead could leave a zone partly in maintenance.
