# nginx completed an open response of a deleted video

**Found by** a model-run check of the fix for [open_response_outlasts_delete](open_response_outlasts_delete.md).

**Symptom.** A viewer behind the shipped nginx received all 50 MiB of a file 12 s after the delete.

**Cause.** nginx read up to 1 GB ahead of the viewer into a temporary file, so the gateway's response had already ended. It does so without a limit for a response that it caches, and authorizes a hit once.

**Fix.** `proxy_max_temp_file_size 0` applies to all locations, which covers open ranges and `If-Range`. It has no effect on a cached response, so none of 20 MB or more is cached.

**Test.** `TestDeleteEndsLargeResponsesOfTheProxy` in `test/cluster`.

**Cost.** A slow viewer of an uncached response keeps a connection to a gateway. Segments and files of 20 MB or more always come from a gateway.
Smaller ones needed [another fix](cached_response_outlasts_delete.md).
