# reimport_omits_title_with_hidden_file

**Found by** a model-run check of the clients. No release had it.

**Symptom.** `import --reimport --replace --public` omitted a changed title with a hidden file, and advised to pass `--reimport`.

**Cause.** The check of [import_stores_hidden_file_again](import_stores_hidden_file_again.md) disregarded the flag for a replacement.

**Fix.** `--reimport` skips that check, as documented.

**Test.** `TestOnlyReimportReplacesATitleWithAHiddenFile`.

**Cost.** None.
