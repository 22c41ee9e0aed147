# mov_without_ftyp_has_no_link

**Found by** a model-run check of the clients.

**Symptom.** An accepted QuickTime file without an `ftyp` box had no MP4 link.

**Cause.** The link used a stricter test than the upload.

**Fix.** Both use `mp4.HasSignature`.

**Test.** `TestSourceFormatAndPartOrder`.

**Cost.** None.
