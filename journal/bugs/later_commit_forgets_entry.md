# later_commit_forgets_entry

**Found by.** The black-box check of the last round's fixes.

**Symptom.** A commit without options served the playlist that an earlier `--entry` had excluded.

**Cause.** The entry was stored nowhere.

**Fix.** The snapshot has it, and later commits keep it while that object exists.

**Test.** `TestKeysAndVideosAgree/CommitOptions` in `test/s3`.

**Cost.** A field in the index. A snapshot of v0.8.0 does not tell a named entry from a detected one, so the next commit must name it once more.

**What failed.** Nothing.
