# An adoption publishes a deleted video

Fixed.

**Found by** the black-box check that followed up earlier fixes.

**Symptom.** `adopt --all` made a failed upload current and public, although the catalog had the later withdrawal and delete.

**Cause.** The version was compared only with a current one.

**Fix.** `videostate.Recover` puts a version that precedes a delete into the trash, also after an erasure or beside a later video. An undelete still prefers the acknowledged version.

**Test.** `TestVersionThatPrecedesADeleteIsAdoptedIntoTheTrash`.

**Cost.** An adoption reads all versions of its ID.
