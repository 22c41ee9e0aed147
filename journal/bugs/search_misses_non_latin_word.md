# A search for a non-Latin word found nothing, and did not say why

Open.

**Found by** a model-run check of the console.

**Symptom** `Москва` did not find the upload `Москва зимой.mp4`. The console said only that it had searched the whole catalog.

**Cause** The derived ID is a hash of the whole name, and the catalog does not store the name.

**Fix** If a text with non-ASCII letters finds nothing, the console and `vodstore search` say that IDs lack such letters, and that the whole file name finds the video.
One word still does not: the ID is a 32-bit hash, which confirms only a whole name. That would need stored names, or other IDs, with which an import would store deleted videos again.

**Test** `TestConsole/Search`, `TestCommandsFindVideosAndListThoseAtRisk`. `TestQueryFindsEveryWordOfAFileName` shows the bug.

**Cost** None.
