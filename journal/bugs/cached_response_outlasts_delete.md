# nginx completed a cached response of a deleted video

**Found by** a model-run check of the fix for [nginx_open_response_outlasts_delete](nginx_open_response_outlasts_delete.md).

**Symptom.** A viewer received all 15 MiB of a segment 10 s after the delete.

**Cause.** nginx authorizes a request once, and no gateway takes part in a hit, or in a miss once it is stored.

**Fix.** `takedown.js` starts a detached subrequest beside each cached response of 64 KiB or more. While that is incomplete, it asks a gateway every 2 s, and ends the response
after a refusal or two failures. Nothing tells a subrequest that its parent has ended, so it polls `$bytes_sent`.

**Test.** `TestDeleteEndsCachedResponsesOfTheProxy`.

**Cost.** The example needs njs, which logs "pending events" when a viewer aborts. After a response that its socket did not take at once, the connection's next request waits up to 100 ms, or for a check in progress.
If a gateway dies within a miss, the viewer's connection closes only after 8 s, or 80 s for a file link. An overwrite ends the slow responses of a file link, and a token's expiry those of its stream.

**What failed.** `send_timeout` ends only a viewer that reads nothing. A `mirror` can end the response too, but has no `parent` whose `$request_completion` it could read.
