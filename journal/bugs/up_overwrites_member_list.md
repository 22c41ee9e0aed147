# up_overwrites_member_list

**Found by** a model-run check of operations.

**Symptom.** `up` in a directory with another cluster's `credentials` replaced that cluster's metadata members, which then did not start.

**Cause.** It saved its members into any identity that it could load.

**Fix.** It refuses an identity unless the members are `metadata-0` to `metadata-2` on 127.0.0.1.

**Test.** `TestCredentialsOfAnotherClusterAreNotChanged`.

**Cost.** None. A cluster that was set up by hand with exactly those members is still taken for one of `up`.
