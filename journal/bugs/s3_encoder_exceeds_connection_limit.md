# An encoder's files beyond 8,192 connections were dropped

**Found by** the black-box check of the S3 endpoint.

**Symptom.** In an outage of 20 s, ffmpeg stored exactly 8,192 of 10,807 files and exited with 0.

**Cause.** fasthttp answered further connections with 503, which ffmpeg does not read.

**Fix.** At its limit the port stops accepting ([s3_connections_crash_gateway](s3_connections_crash_gateway.md)). Further connections wait in the kernel's queue, in order, and once that is full ffmpeg's `connect` waits.

**Test.** `TestGuards/FileLimit`.

**Cost.** Other clients of that port wait too, instead of getting 503.
