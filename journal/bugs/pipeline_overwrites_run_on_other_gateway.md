# pipeline_overwrites_run_on_other_gateway

**Open. Found by** the test of the fix for [repeated_encoding_is_refused](repeated_encoding_is_refused.md).

**Symptom.** A run of ffmpeg with `-http_persistent 1` has exited, and a second one writes the same prefix through another gateway. The first one's unread requests overwrite its files, and the commit can succeed.
A write of another client is overwritten in the same way, also on the same gateway.

**Attempt.** The wait for earlier connections ends this for ffmpeg on one gateway, and the same test with two still fails. Asking every gateway before each connection's first write was not built:
without `-http_persistent`, that is one call to each gateway for each file, and two runs could wait for each other.

**Test.** `TestEncoders/RunAfterAPipeline/OtherGateway` is expected to fail.
