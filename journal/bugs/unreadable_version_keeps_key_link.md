# unreadable_version_keeps_key_link

**Found by** a model-run check of public files.

**Symptom.** A `PUT` of `["*"]` ended the file link of a referenced key while a retained version was unreadable. After a rollback, the link served the key again.

**Cause.** The fix of `rollback_restores_withdrawn_key_link` needs the version's files. Without them, `RestrictPatterns` kept an exact path that the new list covered only by a wildcard or a directory. A rebuild applies the same function to versions on lost nodes.

**Fix.** Such a path becomes an equivalent wildcard, `[\v]ideo.key`, which keeps an unreferenced file public and gives a referenced one no link. Every release reads it.

**Test.** `TestRestrictionKeepsAnExactPathOnlyIfItIsListed`.

**Cost.** In an unreadable version, such paths beyond a list's 100 wildcards are hidden, and so are the files of a list of digests.

**Rejected.** Dropping every such path would also hide the version's poster.
