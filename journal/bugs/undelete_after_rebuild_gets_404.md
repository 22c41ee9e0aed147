# A video that was deleted during a rebuild gets 404 after its undelete

Fixed.

**Found by** seed 40110 of the model test with the trash.

**Symptom.** A video is deleted during a rebuild, and undeleted right after it. A gateway that had it open answers 404 for up to a second. By reading, a poll that overlapped the end of the rebuild could make that permanent.

**Cause.** The gateway recorded every delete during a rebuild as the final removal of its open versions, and forgot that only when a poll found the new incarnation complete.

**Fix.** Such a delete counts as a pending removal, which a lookup decides. During the rebuild, that lookup reads the takedown's key, so the answer is still 404.

**Test.** `TestDeleteDuringARebuildEndsWithAnUndelete`.
