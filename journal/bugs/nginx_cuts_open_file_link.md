# nginx_cuts_open_file_link

**Found by** a model-run check of the nginx example.

**Symptom** nginx ended an open response of a file link when the video was overwritten or the link expired. A gateway completes both.

**Cause** The check for takedowns repeated the link with `If-Match`, which asks whether a new request would get this version. 412 and the 403 of an expiry passed for takedowns.

**Fix** The check sends the entity tag in `Vodstore-Open-Response`. For `HEAD`, a gateway then ignores the expiry, and answers 204 if the key is valid, the version is current or retained, and the file is public in it.

**Test** `TestOnlyTakedownEndsOpenFileLink` in `internal/gateway/playback`, and the overwrite in `TestDeleteEndsCachedResponsesOfTheProxy` in `test/cluster`.

**Cost** The holder of an expired link can learn whether its file is still public, but gets no content. A gateway of v0.6.0 ignores the header, so its checks still end such responses.
A segment that is open when its stream's token expires is [still ended](nginx_cuts_open_segment.md).

**What failed** Rejected without a trial: accepting 412, which would miss the purge of the replaced version.
