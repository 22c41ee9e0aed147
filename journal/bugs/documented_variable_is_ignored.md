# Two documented variables were ignored

**Found by** the black-box check of an operator's workflows.

**Symptom.** `VODSTORE_MP4` and `VODSTORE_ERASE` had no effect, although the manual gave every flag a variable.

**Cause.** kong derived `VODSTORE_MP_4`. `--erase` and 27 other flags have no variable on purpose.

**Fix.** `--mp4` has the documented name. The other flags keep having none, because an exported variable must not turn every delete into an erasure, and the manual now refers to each command's help.

**Test.** `TestEveryVariableIsNamedAfterItsFlag`.

**Cost.** None.
