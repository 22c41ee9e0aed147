# timeout_hides_member_refusal

**Found by** a failure of `TestMembersRefuseAClientWithAnotherShardCount` under load.

**Symptom.** A client with a wrong shard count reported `context deadline exceeded` instead of both counts.

**Cause.** A retry that was in flight at the deadline replaced the member's error.

**Fix.** A timeout replaces no earlier error of a read.

**Test.** `TestTimeoutOfARetryDoesNotHideTheRefusal`.

**Cost.** None.
