# s3_copied_entry_revives_video

**Found by.** A reading of the fix of [s3_earlier_write_revives_deleted_video](s3_earlier_write_revives_deleted_video.md).

**Symptom.** An entry was copied to another name and then deleted. Any later commit, such as that of a poster, published the video again.

**Cause.** A rename is the same two requests, so every copy counted as one.

**Fix.** The copy counts as a rename only if the commit names it as its entry, or if it is under 10 minutes old and no write has followed the delete. Any other commit gets 409 and names it.

**Test.** `TestKeysAndVideosAgree/Republication/CopiedEntry` in `test/s3`, and `TestOldCopyOfAnEntryIsNoRename`.

**Cost.** A rename that is committed late, or with later writes, needs `--entry`.

**What failed.** Refusing every copy would refuse `aws s3 mv` of an entry. A copy, the delete and an immediate commit are still that rename.
