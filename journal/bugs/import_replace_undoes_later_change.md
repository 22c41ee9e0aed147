# import_replace_undoes_later_change

**Found by** a model-run check of the clients.

**Symptom.** If both a video and its object had changed, `import --replace` discarded the video's change.

**Cause.** The receipt's SHA-256 was compared with the video only if the object was unchanged.

**Fix.** The title is omitted whenever the video differs from both the receipt and the object. The receipt stays, so the import continues after a rollback.

**Test.** `TestAccess/Import/ChangedSource`.

**Cost.** Each run downloads such a title.
