# console_abandons_long_ingest

**Found by** reading the console's tus client.

**Symptom** After a proxy had ended the `PATCH`, the console gave up on an upload that the gateway was still storing.

**Cause** Each 503 with `Upload-Storing` counted as one of 10 attempts.

**Fix** It polls for as long as the header is present.

**Test** `TestOutdatedActions/LongIngest` in `test/console`.

**Cost** None.
