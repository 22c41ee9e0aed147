# forced_recovery_new_address_hangs

**Found by** a model-run check of recovery.

**Symptom.** `catalog recover` never ended, without output, if a replacement member had a new address.

**Cause.** The survivor had read `identity.json` before the change, and sent to the old address.

**Fix.** A member reports the addresses that it uses, and if the shards do not serve after 15 s, the command fails and names the members that must be restarted.

**Test.** `TestForcedRecoveryNamesAMemberWithOutdatedAddresses`.

**Cost.** One field in a member's status. A member of v0.6.0 is not checked.
