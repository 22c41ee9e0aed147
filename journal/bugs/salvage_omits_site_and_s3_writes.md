# A salvage omits changes of the role and multipart uploads

**Found by** reading the salvage, in a model-run review.

**Symptom.** A lost promotion or demotion was not listed, and the acknowledged parts of an unfinished multipart upload were dropped.

**Cause.** The salvage compared only the hides of a deny list, which also stores the role. The replay compared only objects and commits.

**Fix.** It lists a lost role unless that has been changed since. Applying it fails with the command to run: the site has acted in its recovered role since the rebuild, so a repeated
promotion could make two primaries, and a copied demotion would let the mirror overwrite its writes without a merge. The replay begins the lost uploads again, and adds the parts that no client has sent again.

**Test.** `TestSalvageListsALostChangeOfTheRole` and `TestSalvageReplaysTheWritesOfKeysThatWereNotWrittenSince`.

**Cost.** `--apply --all` fails until the operator has changed the role, or has removed the retired nodes. An upload whose client has started another stays until it expires.
