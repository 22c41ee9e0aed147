# rotation_changes_group

**Found by** a model-run check of the fix of [foreign_group_blocks_rotation](foreign_group_blocks_rotation.md).

**Symptom.** The owner of `api-tokens`, which had mode 0640 and the group `root`, rotated the token. Other members of the owner's primary group could then read the file. A gateway that read it through group 0 kept the retired token and refused the new one. v0.6.0 does the same.

**Cause.** That fix ignored the failure to keep the group `root`, so the file got the owner's group.

**Fix.** The command fails unless the file is readable by all.

**Test.** `TestRotationDoesNotReplaceTheRootGroup`.

**Cost.** Such an owner must first run `chgrp` or `chmod g-r`, or run the command as root.
