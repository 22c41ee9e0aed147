# changed_file_undoes_confirmed_upload

Open. If a file's content changes just after its last byte was sent, `upload` rolls back a replacement even if another client has meanwhile skipped an identical upload to that ID.

**Found by** a model-run check of earlier fixes.

**Symptom.** A file got a new modification time while a gateway stored it, and a second `upload` reported it as already stored. The first then deleted the video, or rolled it back. v0.6.0 did neither.

**Cause.** A new time counted as new content.

**Fix.** If no size has changed, the command hashes the source again, and succeeds if that is the stored content. If it cannot read the source, it keeps the video and fails.
It [deletes no video](grown_file_leaves_truncated_video.md). A version that it rolls back stays retained.

**Test.** `TestAccess/GrowingFile/SameSize`. `ConfirmedByOtherClient` shows the remainder.

**Cost.** One more pass over such a source.

**What failed.** A skipped upload leaves the version as it is, so no precondition detects it. Without the rollback, every file that grows would replace a good version by a truncated one, which needs no second client.
