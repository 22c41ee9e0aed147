# failback_keeps_keys_of_repeated_delete

**Found by** a model-run tester, who ran the same histories on one site and on two.

**Symptom** A second delete ends the remaining S3 keys of a video. If the promoted site made it and then took an upload of the ID, the former primary kept those keys.

**Cause** A snapshot with a current version carried no repetition of a delete.

**Fix** Each version in a snapshot has the time of its last repeated delete. A receiver without a current version applies that, or a later delete of another video, before it publishes the source's version.

**Test** `TestFailbackReturnsNoDeleteToItsOrigin`.

**Cost** One optional field, which v0.8.0 ignores.

**Rejected** The time of the source's last deletion as the evidence. A merge moves a conflicting version to the trash with a new time, which would have ended keys that no client had deleted.
