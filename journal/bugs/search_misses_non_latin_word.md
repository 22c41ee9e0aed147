# A search for a non-Latin word found nothing, and did not say why

Fixed for videos that are uploaded with their name, once every node is upgraded. The cluster never received the names of earlier videos, and a 32-bit hash confirms only a whole name.

**Found by** a model-run check of the console.

**Symptom** `Москва` did not find the upload `Москва зимой.mp4`. The console said only that it had searched the whole catalog.

**Cause** The derived ID is a hash of the whole name, and the catalog did not store the name.

**Fix** `upload`, `import` and the console send `source_name`. If the ID ends with its hash, the gateway stores it in the record, so backups and rebuilds keep it, and a delete removes it.
Replacements, track edits, conversions and rollbacks inherit it. The search compares each word with the ID and the name, without case and accents.
If a text with non-ASCII letters finds nothing, the console and `vodstore search` say that the whole file name finds an earlier video.

**Test** `TestQueryFindsEveryWordOfAFileName`, `TestAccess/Import/SourceNames`, `TestConsole/Replacement`, `TestConvertedRecordKeepsItsSourceName`.

**Cost** Format level 4, and up to 1,026 bytes in the record of a hashed ID. A scan transfers the records instead of only their keys:
`BenchmarkFilterVideos` scans 236,000 IDs/s instead of 393,000 (medians of 3 runs on 3 cores of a busy machine).
A skipped upload adds no name; `upload --force` does. A name of over 1,024 bytes, or for an explicit or mapped ID, is not stored.

**What failed** With transliterated IDs, an import would store deleted videos again.
