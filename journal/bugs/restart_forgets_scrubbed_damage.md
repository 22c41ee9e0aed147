# A restart forgot the damage that the scrub had found

**Found by** the black-box check of last round's fixes.

**Symptom** The scrub logged 5 damaged copies while no controller ran. After the node's restart, health was `ok` and all 5 stayed corrupt until the next pass, up to 30 days later.

**Cause** The set of damaged copies was only in memory, while the saved cursor moved past them.

**Fix** `state.json` holds the set on every writable disk of the node, so it also covers a read-only one. A verification writes it before it returns, and the probe within 2 s of any other change. After a start the node verifies those copies first, also without a scrub, and reports the ones that still fail.

**Test** `TestDamageIsReportedAgainAfterACrash`, which failed without the fix. The script passes.

**Cost** A new file, which v0.8.0 ignores. With over 1,000 damaged copies, its writes are a second apart for each 1,000. Known damage is unreported from a start until its verification. A node without a writable disk saves nothing, but its cursor does not advance either.

**What failed** The first design reported the saved copies at once. A wrong permission would then have counted as damage after the restart that ends it.
