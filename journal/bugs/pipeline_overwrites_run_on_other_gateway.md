# pipeline_overwrites_run_on_other_gateway

**Found by** the test of the fix for [repeated_encoding_is_refused](repeated_encoding_is_refused.md).

**Symptom.** A run of ffmpeg with `-http_persistent 1` has exited, and a second one writes the same prefix through another gateway. The first one's unread requests overwrite its files, and the commit can succeed.
A write of another client is overwritten in the same way, also on the same gateway.

**Attempt.** The wait for earlier connections ends this for ffmpeg on one gateway, and the same test with two still fails. Asking every gateway before each connection's first write was not built:
without `-http_persistent`, that is one call to each gateway for each file, and two runs could wait for each other.

**Fix.** A pipelined request was sent at an unknown time after its connection began. If it overwrites a write that began after that, the object keeps the ETag of that write.
The commit gets 409 and names the key unless the content is equal. A proxy never pipelines, so its old connections cause no refusal.

With ffmpeg 5.1, as HLS, as an HLS ladder and as DASH: one run, two on one gateway and two equal ones on two gateways committed. Two different ones on two gateways got 409, and committed after a repetition of the second.

**Test.** `TestEncoders/RunAfterAPipeline/OtherGateway`, which failed without the fix. It now holds the pipeline back instead of racing with it, and expects the 409.

**What failed.** The flag of the connection that omits responses did not detect a short pipeline: fasthttp sends no response while it has buffered input. A request now counts as pipelined if the last response has not been sent.

**Rejected.** Dropping the pipelined write would lose it where it really is the later one, as in a long run beside another writer.

**Cost.** Up to three more fields in a staged object from ffmpeg, which v0.8.0 ignores. If ffmpeg rightly replaces a key that another client wrote during its run, the commit gets 409 too.

**Open** if the first gateway is paused, so that it accepts ffmpeg's connections only after the later write. `TestEncoders/RunAfterAPipeline/PausedGateway` is the expected failure.
The kernel knows a connection's age, but only in ticks of up to 10 ms, in which ffmpeg opens many. Using it was not tried.
