# failback_removes_keys_of_uncopied_version

**Found by** a model-run tester, who ran the same histories on one site and on two.

**Symptom** The entry of a version that the standby lacked was deleted through S3. A failover and a failback then ended its other keys.

**Cause** The [first fix](failback_removes_remaining_s3_keys.md) recognized a returning delete only if both trashes ended with the same version.

**Fix** It suffices that the time of the deletion is equal, and that the source's last delete has moved any version to its trash.

**Test** `TestFailbackReturnsNoDeleteToItsOrigin` runs each history with an uncopied version too.

**Cost** None.
