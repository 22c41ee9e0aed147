# shell_negation_selects_opposite_files

**Found by** a model-run check of the clients.

**Symptom.** `--public '[!s]*'` published `secret.txt` and nothing else. `files hide --pattern '[!p]*'` left it public. A shell selects the opposite files.

**Cause.** Go's `path.Match` negates a class only with `^`, and takes `!` for a member.

**Fix.** The command line and the gateways refuse such a class in a new pattern. Stored patterns and open tus uploads keep their meaning, which gateways of v0.6.0 share. A new list may repeat a stored pattern, as the console does.

**Test.** `TestShellNegationIsRefusedOnlyInNewPatterns`, `TestCommandsRefuseShellNegation`, `TestUploadIsCheckedBeforeItsCommit/shell_negation`.

**Cost.** A name such as `a[!b].jpg` needs an escape on the command line. `a[!].jpg` does not.
