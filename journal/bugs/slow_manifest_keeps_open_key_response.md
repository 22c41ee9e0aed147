# slow_manifest_keeps_open_key_response

**Found by** a model-run check of the clients.

**Symptom.** While the storage nodes were paused, a restarted gateway approved nginx's open response of a withdrawn file that a playlist references and a wildcard matches.

**Cause.** The check passed after any error but 404, including its timeout of 750 ms.

**Fix.** It answers 503. The read continues, so that a later check finds its result.

**Test.** `TestOpenResponseIsNotApprovedWithoutManifest`.

**Cost.** nginx ends the open response of a file without an exact pattern, if two consecutive checks find the version's playlists unread. With several gateways, [a read of 750 ms sufficed](cold_gateways_end_open_response.md).
