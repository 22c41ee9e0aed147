# changed_file_undoes_confirmed_upload

**Found by** a model-run check of earlier fixes.

**Symptom.** A file changed while a gateway stored it, and a second `upload` reported a copy of it as already stored. The first then deleted the video, or rolled it back. v0.6.0 did neither.

**Cause.** The command undid a commit that other clients could already see.

**Fix.** It undoes no commit. It [aborts the request](grown_file_leaves_truncated_video.md) if a size changes before the response. After a commit, it fails and prints the `rollback` command.
If no size has changed, it hashes the source again, and succeeds if that is the stored content.

**Test.** `TestAccess/GrowingFile/ConfirmedByOtherClient` and `SameSize`.

**Cost.** One more pass over a touched source. A replacement stays current if its file is rewritten at the same size after the last byte, or if the commit precedes the abort.

**What failed.** Comparing the content before a rollback protected only touched files. A skipped upload leaves the version as it is, so no precondition detects it.
Dropping the rollback without the abort would let any growth during the gateway's ingest replace a good version.
