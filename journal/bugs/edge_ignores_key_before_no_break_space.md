# nginx ignored a signing key before a no-break space

**Found by** a model-run check of access and secrets.

**Symptom** The optional token check refused a key that a gateway accepts, if a no-break space and a comment followed it.

**Cause** In njs, `\s` matches only ASCII, so `readKeys` in `token.js` kept the comment. Go's `strings.Fields` splits at every Unicode space.

**Fix** `readKeys` first replaces each of Go's other spaces by an ASCII one.

**Test** `TestAccess/ProxyWithoutGateway` gives nginx and the gateway's parser the same file, with 15 separators. 11 failed before.

**Cost** One more pattern for each request that nginx checks itself. Not measured.

**What failed** The first proposal replaced only U+00A0. The test showed that it would have left ten more.
