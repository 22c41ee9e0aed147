# publish_undoes_concurrent_hide

**Found by** a model-run check of the clients.

**Symptom** `files publish` of one file made another public again, which had just been hidden.

**Cause** It read the list, edited it and sent all of it, conditional only on the version.

**Fix** It sends only the selected files with `additive`, and the gateway merges them in its transaction.

**Test** `TestHides/ConcurrentPublish` in `test/operations`.

**Cost** The gateway reads the manifest a second time. A gateway of v0.6.0 refuses the command with 400.
