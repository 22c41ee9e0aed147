# `--dir` lost to `VODSTORE_GATEWAY`

**Found by** the black-box check of an operator's workflows.

**Symptom.** With a production cluster's variables exported, `vodstore delete pilot --erase --dir vodstore-data` erased the production video and exited with 0.

**Cause.** The connection used a gateway and a token as soon as it had both, and could not tell a flag from a variable.

**Fix.** An explicit `--dir` drops an exported gateway of another cluster, together with its exported token. Beside an explicit `--gateway` of another cluster it is a usage error. So is an empty `--dir`, `--gateway` or `--token`, which selected a default.

**Test.** `TestExplicitFlagsOverrideTheEnvironment`.

**Cost.** A command with both `--dir` and a foreign `--gateway` now fails.

**What failed.** Dropping `VODSTORE_TOKEN` whenever `--dir` is given would have replaced a scoped token of the local cluster by its full one.
