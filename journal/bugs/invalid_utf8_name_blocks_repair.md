# A video whose file name was not UTF-8 was never repaired

Fixed before any release had it.

**Found by** a model-run check of the [stored names](search_misses_non_latin_word.md).

**Symptom** An uploaded directory had a file whose name mixed UTF-8 and Latin-1. After a storage node was killed, each repair of that video failed with `cbor: invalid UTF-8 string`.

**Cause** The record stored the name's bytes. A pull request contains the record, and the RPC codec encodes such a string but does not decode it.

**Fix** `SelectSourceName` accepts only valid UTF-8. The gateway applies it to every upload. The RPC codec also decodes every string that it encodes, as that of stored values does.

**Test** `TestSourceNameMustBeValidUTF8`, `TestMessageWithInvalidUTF8IsDecoded`.

**Cost** Such a video is searched by its ID only, as in v0.6.0.
