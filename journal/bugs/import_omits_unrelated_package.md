# import_omits_unrelated_package

**Found by** a model-run check of `4a9b57c7`, which caused it.

**Symptom.** After a delete of a video without a receipt, `import` omitted unrelated packages and exited 0: `rocky-2/` after `rocky`, `news/2026/day0/` after `news`, and each package with one playlist after the source directory's name.
An operator who then emptied the bucket lost them.

**Cause.** `checkFormerPackages` reported a match of names like a match of receipts.

**Fix.** Such a title fails, also in a dry run. The error names the deleted ID and both decisions: `--mapping` stores the title, and `--exclude` skips it. A matching receipt still omits it.

**Test.** `TestImportOmitsDeletedVideoInNewTitle/unrelated`.

**Cost.** Each run exits 1 until the operator decides, or the cluster's record of the delete expires after 90 days. That includes the real files of a deleted video if the work directory is lost.
A delete of a title's own ID or of an alias, and a receipt of v0.6.0 with its prefix, still omit it with exit status 0.

**What failed.** Rejected without a trial: storing these packages, because variants have the same names: `rocky_720p/index.m3u8` of `rocky.m3u8`, `film/hls/720p/index.m3u8` of `film/master.m3u8`, and `low/index.m3u8` of the source's own playlist.
A remaining `rocky/` does not show that `rocky-2/` is unrelated, because both can be variants of `rocky.m3u8`. Nor does a modification time after the delete, because a copy in place renews it.
