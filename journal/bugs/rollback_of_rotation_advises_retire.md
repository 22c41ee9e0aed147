# A repeated `promote` advised retiring the new token

**Found by** the black-box check of an operator's workflows.

**Symptom.** A second `credentials rotate token promote` rolls back, but printed the advice of the first. Following it kept the old token.

**Cause.** One message served both directions, and the file does not say which secret is newer.

**Fix.** Every step names both secrets as audit lines do (`full:` and 8 digits of the digest), and the advice names the one that `retire` drops, with `--credentials`.

**Test.** `TestRotationNamesTheTokenThatRetireDrops`.

**Cost.** None.
