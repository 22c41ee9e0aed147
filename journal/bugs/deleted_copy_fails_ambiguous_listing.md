# A concurrent deletion of a file failed `catalog purge`

**Found by** `TestAllFeatures -seed 2`.

**Symptom.** `catalog purge --all` ended with "unavailable: stat …: no such file or directory". `ambiguous` and `adopt` make the same call.

**Cause.** A storage node describes a copy by its header and then its modification time. A deletion between the two was reported as a failure of the node.

**Fix.** Such a copy is absent, like one that was deleted before the call.

**Test.** `TestCopyThatIsDeletedWhileItIsOpenIsDescribedAsAbsent`.

**Cost.** None.

**What failed.** Nothing.
