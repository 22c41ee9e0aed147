# An encoder's files beyond 8,192 connections were dropped

**Found by** the black-box check of the S3 endpoint.

**Symptom.** In an outage of 20 s, ffmpeg stored exactly 8,192 of 10,807 files and exited with 0.

**Cause.** fasthttp answered further connections with 503, which ffmpeg does not read.

**Fix.** At its limit the port stops accepting ([s3_connections_crash_gateway](s3_connections_crash_gateway.md)). Further connections wait in the kernel's queue, in order, and once that is full (`net.core.somaxconn`), ffmpeg's `connect` waits. If it times out, ffmpeg exits with 1.

**Test.** `TestGuards/FileLimit`.

**Cost.** Other clients of that port wait too, instead of getting 503.

**What failed.** A first limit gave 5,904 connections at 20,000 descriptors. With the queue's 4,096, that held less than the two-hour ladder, and ffmpeg failed.
