# third_encoding_is_refused

**Found by** a model-run tester of the fix for [pipeline_overwrites_run_on_other_gateway](pipeline_overwrites_run_on_other_gateway.md), which caused it.

**Symptom.** Three runs of ffmpeg in sequence on one gateway, the second without `-http_persistent`, ended in a 409 although every key was of the third.

**Cause.** The second run's writes had only their time of arrival, which follows their wait for the first pipeline, and so the start of the third run.

**Fix.** Every write of ffmpeg has the time of its connection.

**Test.** `TestEncoders/RunAfterAPipeline/ThirdRun`, which failed without the fix, and the script of this name.
