# rotation_changes_owner

**Found by** a model-run check of the operator's tools.

**Symptom.** All three steps of a rotation succeeded, but the gateway could no longer read `api-tokens`. It kept the retired token, refused the new one, and exited at its next start.
That happened if a member of the file's group ran them and the gateway's user was only the owner, or if the gateway read the file through an ACL.
The first `credentials token add` made `scoped-tokens` unreadable too, if the gateway read its credentials through their group.

**Cause.** A command replaces the file. The new one belonged to the command's user and had no ACL, and a first one had mode 0600.

**Fix.** A user other than the owner or root is refused, unless the owner can read the new file as root, through its group or as any user. The ACL is copied. A new `scoped-tokens` gets the owner, group, mode and ACL of `api-tokens`.
A model-run check showed that the first fix took an ACL's mask for the group's permissions, with the same symptom. It now reads the group's entry.
A symbolic link was replaced too, so a gateway that read its target kept the retired token. The target is now replaced. Commands in different directories that link to one file share no lock.

**Test.** `TestGroupMemberReplacesAFileOnlyIfItsOwnerCanStillReadIt`, `TestSecretFilesKeepTheACLOfTheTokensFile`, `TestFirstScopedTokenHasTheGroupOfTheTokensFile`, `TestReplacementOfALinkedSecretReachesItsTarget`.

**Cost.** The static binary finds the owner's groups only in `/etc/passwd` and `/etc/group`. For an owner from a directory service, run the command as that user or as root.
