# The first scoped token got 401 after the file was saved on Windows

**Found by** a model-run check of the clients, with variants of the text files.

**Symptom** A UTF-8 byte order mark made the first line of `scoped-tokens` invalid.

**Cause** Only the parser of `api-tokens` and `signing-keys` removed the mark.

**Fix** The reader of `scoped-tokens` removes it too.

**Test** `TestScopedTokensMayStartWithAByteOrderMark`.

**Cost** None.
