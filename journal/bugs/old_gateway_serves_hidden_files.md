# A gateway of v0.7.0 serves hidden files (open)

**Found by:** A model-run black-box check of the HTTP API.

**Symptom:** A gateway that restarts with the executable of v0.7.0 after the upgrade becomes ready, and serves the files
that were hidden since. A withdrawn video gets 500 there.

**Cause:** That release does not read the deny list, and checks nothing that a later cluster could set.

**Fix:** None. Remove the old executable after the upgrade.

**Test:** The script `record/old_gateway_serves_hidden_files.py` fails.

**Cost:** None.

**What failed:** The metadata members were made to refuse the registration of such a gateway. It served the file anyway.
The change was removed, because an unregistered gateway is worse: while it is registered, each new hide is also written
into the patterns that it reads.
